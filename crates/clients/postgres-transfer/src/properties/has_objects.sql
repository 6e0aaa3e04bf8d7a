-- Returns whether the database differs from a copy of template0. OIDs below 16384 are built in.
SELECT EXISTS (SELECT FROM pg_depend WHERE objid >= 16384)
    OR EXISTS (SELECT FROM pg_largeobject_metadata)
    OR EXISTS (SELECT FROM pg_namespace WHERE oid >= 16384 AND nspname !~ '^pg_')
    -- Owners and grantees. In template0, "postgres" has privileges on some built-in functions.
    OR EXISTS (
        SELECT FROM pg_shdepend JOIN pg_database ON pg_database.oid = dbid
        WHERE datname = current_database() AND classid <> 'pg_proc'::regclass
    )
    OR NOT EXISTS (
        SELECT FROM pg_namespace JOIN pg_init_privs ON (objoid, classoid) = (oid, pg_namespace.tableoid)
        WHERE nspname = 'public' AND nspacl = initprivs
            AND obj_description(oid, 'pg_namespace') = 'standard public schema'
    )
