# Copy this file to config/initializers/. `pagefork branch run TENANT -- bin/rails test` then tests on the fork.

if ENV.key?("PAGEFORK_BRANCH")
  # Rails would otherwise drop the database, with the rows that the fork has inherited.
  Rails.application.config.after_initialize { ActiveRecord::Base.maintain_test_schema = false }

  ActiveSupport.on_load(:active_record) do
    if ENV.fetch("DATABASE_URL").start_with?("postgresql:")
      require "active_record/connection_adapters/postgresql_adapter"

      # Rails loads fixtures with DISABLE TRIGGER ALL, which needs a superuser.
      ActiveRecord::ConnectionAdapters::PostgreSQLAdapter.prepend(Module.new do
        def disable_referential_integrity
          execute("SET session_replication_role = replica")
          yield
        ensure
          # The rollback of a failed transaction also resets the setting.
          execute("RESET session_replication_role") if raw_connection.transaction_status != PG::PQTRANS_INERROR
        end
      end)
    else
      require "sqlite3"

      SQLite3::Database.new(":memory:") do |loader|
        loader.enable_load_extension(true)
        loader.load_extension(ENV.fetch("PAGEFORK_EXTENSION"))
      end
    end
  end
  # Rails selects its adapter by the URL's scheme.
  url = ENV.fetch("DATABASE_URL")
  ENV["DATABASE_URL"] = "sqlite3:#{ERB::Util.url_encode("file:#{url}?vfs=pagefork")}" if url.start_with?("http")
end
