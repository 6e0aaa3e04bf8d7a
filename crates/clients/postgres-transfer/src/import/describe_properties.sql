-- Returns what the shared catalogs store about the database $1, other than its name and its locale.
SELECT json_build_object(
    'owner', datdba::regrole,
    'is_template', datistemplate,
    'connection_limit', datconnlimit,
    'comment', shobj_description(oid, 'pg_database'),
    'grants', ARRAY(SELECT unnest(coalesce(datacl, acldefault('d', datdba)))::text ORDER BY 1),
    'settings', ARRAY(
        SELECT concat(setrole::regrole, ' ', unnest(setconfig)) FROM pg_db_role_setting
        WHERE setdatabase = pg_database.oid ORDER BY 1
    )
)::text
FROM pg_database WHERE datname = $1
