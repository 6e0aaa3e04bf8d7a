-- Creates the role that evaluates constraints. It has the settings of "postgres", can call every function
-- that one of the tenant's roles can, and can connect to every database. drop_checker_role.sql undoes this.
DO $$
DECLARE
    object_name name;
BEGIN
    CREATE ROLE pagefork_constraint_checker LOGIN BYPASSRLS IN ROLE pg_read_all_data;
    INSERT INTO pg_db_role_setting
    SELECT setdatabase, to_regrole('pagefork_constraint_checker'), setconfig
    FROM pg_db_role_setting WHERE setrole = to_regrole('postgres');
    FOR object_name IN
        SELECT rolname FROM pg_roles
        WHERE NOT rolsuper AND NOT starts_with(rolname, 'pg_')
            AND oid IN (SELECT refobjid FROM pg_shdepend WHERE classid = 'pg_proc'::regclass)
    LOOP
        EXECUTE format('GRANT %I TO pagefork_constraint_checker', object_name);
    END LOOP;
    FOR object_name IN
        SELECT datname FROM pg_database
        WHERE NOT has_database_privilege('pagefork_constraint_checker', oid, 'CONNECT')
    LOOP
        EXECUTE format('GRANT CONNECT ON DATABASE %I TO pagefork_constraint_checker', object_name);
    END LOOP;
    -- A negative limit has no effect. This one encodes the tenant's, so that a crash does not lose it.
    UPDATE pg_database SET datconnlimit = -3 - datconnlimit
    WHERE datconnlimit BETWEEN 0 AND current_setting('max_connections')::integer;
END
$$
