# Active Record's usual indexes and a transaction, on the extension.

require "active_record"
require "sqlite3"

SQLite3::Database.new(":memory:") do |loader|
  loader.enable_load_extension(true)
  loader.load_extension(ENV.fetch("PAGEFORK_EXTENSION"))
end
ActiveRecord::Base.establish_connection(adapter: "sqlite3", database: "file:#{ENV.fetch("DATABASE_URL")}?vfs=pagefork")

ActiveRecord::Schema.define do
  create_table :accounts do |table|
    table.string :name, index: { unique: true }
    table.string :state, default: "open"
    table.integer :balance
    table.boolean :active, default: true
    table.datetime :deleted_at
    table.references :owner, polymorphic: true
    table.timestamps
  end
  add_index :accounts, "lower(name)", unique: true, name: "by_folded_name"
  add_index :accounts, "name, COALESCE(owner_id, 0)", unique: true, name: "by_owner"
  add_index :accounts, :name, unique: true, where: "deleted_at IS NULL", name: "by_kept_name"
  add_index :accounts, :balance, where: "active = TRUE AND state IN ('open', 'frozen')"
  add_index :accounts, %i[state created_at], order: { created_at: :desc }
end

class Account < ActiveRecord::Base
end

sender, recipient = %w[Ada Bob].map { |name| Account.create!(name: name, balance: 100) }
Account.transaction do
  sender.decrement!(:balance, 30)
  recipient.increment!(:balance, 30)
end
begin
  Account.create!(name: "ADA")
  abort "the index by_folded_name accepted a duplicate"
rescue ActiveRecord::RecordNotUnique
  abort "the lookup missed its row" unless Account.find_by("lower(name) = ?", "ada") == sender
end
