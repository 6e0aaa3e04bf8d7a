CREATE FUNCTION pg_catalog.pagefork_lsn() RETURNS bigint
    LANGUAGE sql VOLATILE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
    AS $$ SELECT pg_read_file('pagefork.lsn')::bigint $$;
COMMENT ON FUNCTION pg_catalog.pagefork_lsn()
    IS 'a position of the branch that contains every committed transaction';

-- Every token can read pg_statistic, so autovacuum must not sample the roles' verifiers.
ALTER TABLE pg_authid ALTER rolpassword SET STATISTICS 0;

-- pg_amcheck needs this extension, which only a superuser can create.
CREATE EXTENSION amcheck SCHEMA pg_catalog;

-- pg_logical_emit_message writes WAL even in a read-only transaction. pg_dump emits the privileges
-- that differ from pg_init_privs.
DO $$
DECLARE
    function_id regprocedure;
BEGIN
    FOR function_id IN
        SELECT oid FROM pg_proc WHERE probin = '$libdir/amcheck' OR proname = 'pg_logical_emit_message'
    LOOP
        EXECUTE format('REVOKE ALL ON FUNCTION %s FROM PUBLIC', function_id);
        EXECUTE format('GRANT EXECUTE ON FUNCTION %s TO postgres', function_id);
        DELETE FROM pg_init_privs WHERE classoid = 'pg_proc'::regclass AND objoid = function_id;
        INSERT INTO pg_init_privs SELECT oid, tableoid, 0, 'i', proacl FROM pg_proc WHERE oid = function_id;
    END LOOP;
END
$$;
