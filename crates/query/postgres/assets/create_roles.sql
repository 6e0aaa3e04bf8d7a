-- The role of a token that can write. Dumps often name "postgres" as the owner of their objects.
CREATE ROLE postgres LOGIN CREATEDB CREATEROLE BYPASSRLS;
GRANT pg_monitor, pg_signal_backend, pg_checkpoint, pg_read_all_data, pg_write_all_data
    TO postgres WITH ADMIN OPTION;
GRANT SET ON PARAMETER session_replication_role TO postgres WITH GRANT OPTION;
ALTER DATABASE postgres OWNER TO postgres;

-- The role of a read token.
CREATE ROLE pagefork_reader LOGIN BYPASSRLS IN ROLE pg_read_all_data;

-- Before version 16, CREATEROLE can grant every role that is not a superuser, also to itself.
UPDATE pg_authid SET rolsuper = true
WHERE rolname IN ('pg_read_server_files', 'pg_write_server_files', 'pg_execute_server_program')
    AND current_setting('server_version_num')::integer < 160000;
