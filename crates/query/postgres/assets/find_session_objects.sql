-- Returns a row if the session has an object that no other backend can adopt. It runs with the client's
-- search_path, so every name is qualified.
SELECT FROM pg_catalog.pg_listening_channels()
UNION ALL SELECT FROM pg_catalog.pg_cursors
UNION ALL SELECT FROM pg_catalog.pg_prepared_statements WHERE from_sql
UNION ALL SELECT FROM pg_catalog.pg_depend
    WHERE refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_namespace'::pg_catalog.regclass
        AND refobjid OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema()
UNION ALL SELECT FROM pg_catalog.pg_locks
    WHERE locktype OPERATOR(pg_catalog.=) 'advisory' AND pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
LIMIT 1
