-- Returns the owners of the objects of kind $1 that the SQL name $2 selects, with all overloads of a
-- function. Returns nothing while the script acts as another role.
WITH relations AS NOT MATERIALIZED (
    SELECT oid, relnamespace, relkind, relowner,
        relacl || ARRAY(SELECT unnest(attacl) FROM pg_attribute WHERE attrelid = pg_class.oid) AS acl
    FROM pg_class
), objects (owner_id, acl) AS (
    SELECT relowner, acl FROM relations WHERE $1 = 'table' AND oid = to_regclass($2)
    UNION ALL
    SELECT relowner, acl FROM relations
    WHERE $1 = CASE WHEN relkind = 'S' THEN 'all sequences in'
            WHEN relkind IN ('r', 'p', 'v', 'm', 'f') THEN 'all tables in' END
        AND $1 LIKE 'all %' AND relnamespace = to_regnamespace($2)
    UNION ALL
    SELECT proowner, proacl FROM pg_proc
    WHERE $1 = 'all functions in' AND pronamespace = to_regnamespace($2)
    UNION ALL
    SELECT proowner, proacl FROM pg_proc, parse_ident(CASE $1 WHEN 'function' THEN $2 END) AS parts
    WHERE proname = parts[cardinality(parts)]::name
        AND coalesce(pronamespace = to_regnamespace(quote_ident(parts[cardinality(parts) - 1])),
            pg_function_is_visible(oid))
    UNION ALL
    SELECT typowner, typacl FROM pg_type WHERE $1 = 'type' AND oid = to_regtype($2)
    UNION ALL
    SELECT nspowner, nspacl FROM pg_namespace WHERE $1 = 'schema' AND oid = to_regnamespace($2)
    UNION ALL
    SELECT datdba, datacl FROM pg_database WHERE $1 = 'database' AND datname = (parse_ident($2))[1]
    UNION ALL
    SELECT lomowner, lomacl FROM pg_largeobject_metadata
    WHERE oid = CASE $1 WHEN 'large object' THEN $2 END::oid
)
SELECT owner_id::regrole::text AS owner,
    (SELECT rolsuper FROM pg_roles WHERE oid = owner_id) AS is_superuser,
    EXISTS (
        SELECT FROM unnest(acl) AS item, aclexplode(ARRAY[item])
        WHERE is_grantable AND grantee <> owner_id
    ) AS has_other_grantor
FROM objects
WHERE current_user = session_user
ORDER BY owner_id
