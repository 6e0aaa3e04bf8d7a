# Creates the template of all tenants' data directories in /tmp/data. Runs in a sandbox, with the
# installation on PATH.
set -eu

run_sql() {
    # Objects created in single-user mode get system OIDs, so pg_dump leaves them out.
    postgres --single -F -O -j -D /tmp/data -c exit_on_error=on "$1" >/dev/null
}

initdb --pgdata /tmp/data --username pagefork_admin --auth reject --encoding UTF8 --locale C.UTF-8 \
    --no-sync --no-instructions ${INITDB_OPTION:+"$INITDB_OPTION"} >/dev/null
run_sql postgres </pagefork/create_roles.sql
for database in template0 template1 postgres; do
    run_sql "$database" </pagefork/prepare_database.sql
done
postgres -C server_version_num -D /tmp/data >/tmp/server_version_num
# No role has a password yet. See src/role_login/mod.rs.
: >/tmp/data/pg_wal/pagefork.verifiers.complete
# The node logs in once, and then stops the server. See src/relcache_files.rs.
exec postgres -D /tmp/data --listen_addresses= --unix_socket_directories=/tmp \
    --hba_file=/pagefork/pg_hba.conf --autovacuum=off --lc_messages=C --log_line_prefix=
