-- Returns the owners of the objects of kind $1 that the SQL name $2 selects, with all overloads of a
-- function. Returns nothing while the script acts as another role.
-- $2 needs the script's search_path, so every other name and each operator has its schema.
WITH relations AS NOT MATERIALIZED (
    SELECT oid, relnamespace, relkind, relowner, pg_catalog.array_cat(relacl, ARRAY(
        SELECT pg_catalog.unnest(attacl) FROM pg_catalog.pg_attribute
        WHERE attrelid OPERATOR(pg_catalog.=) pg_class.oid
    )) AS acl
    FROM pg_catalog.pg_class
), objects (owner_id, acl) AS (
    SELECT relowner, acl FROM relations
    WHERE $1 OPERATOR(pg_catalog.=) 'table' AND oid OPERATOR(pg_catalog.=) pg_catalog.to_regclass($2)
    UNION ALL
    SELECT relowner, acl FROM relations
    WHERE $1 OPERATOR(pg_catalog.=) CASE
            WHEN relkind OPERATOR(pg_catalog.=) 'S' THEN 'all sequences in'
            WHEN relkind OPERATOR(pg_catalog.=) ANY ('{r,p,v,m,f}') THEN 'all tables in'
        END
        AND pg_catalog.starts_with($1, 'all ')
        AND relnamespace OPERATOR(pg_catalog.=) pg_catalog.to_regnamespace($2)
    UNION ALL
    SELECT proowner, proacl FROM pg_catalog.pg_proc
    WHERE $1 OPERATOR(pg_catalog.=) 'all functions in'
        AND pronamespace OPERATOR(pg_catalog.=) pg_catalog.to_regnamespace($2)
    UNION ALL
    SELECT proowner, proacl
    FROM pg_catalog.pg_proc,
        pg_catalog.parse_ident(CASE WHEN $1 OPERATOR(pg_catalog.=) 'function' THEN $2 END) AS parts
    WHERE proname OPERATOR(pg_catalog.=) parts[pg_catalog.cardinality(parts)]::pg_catalog.name
        AND coalesce(
            pronamespace OPERATOR(pg_catalog.=) pg_catalog.to_regnamespace(
                pg_catalog.quote_ident(parts[pg_catalog.cardinality(parts) OPERATOR(pg_catalog.-) 1])),
            pg_catalog.pg_function_is_visible(oid))
    UNION ALL
    SELECT typowner, typacl FROM pg_catalog.pg_type
    WHERE $1 OPERATOR(pg_catalog.=) 'type' AND oid OPERATOR(pg_catalog.=) pg_catalog.to_regtype($2)
    UNION ALL
    SELECT nspowner, nspacl FROM pg_catalog.pg_namespace
    WHERE $1 OPERATOR(pg_catalog.=) 'schema' AND oid OPERATOR(pg_catalog.=) pg_catalog.to_regnamespace($2)
    UNION ALL
    SELECT datdba, datacl FROM pg_catalog.pg_database
    WHERE $1 OPERATOR(pg_catalog.=) 'database' AND datname OPERATOR(pg_catalog.=) (pg_catalog.parse_ident($2))[1]
    UNION ALL
    SELECT lomowner, lomacl FROM pg_catalog.pg_largeobject_metadata
    WHERE oid OPERATOR(pg_catalog.=) CASE WHEN $1 OPERATOR(pg_catalog.=) 'large object' THEN $2 END::pg_catalog.oid
)
SELECT owner_id::pg_catalog.regrole::pg_catalog.text AS owner,
    (SELECT rolsuper FROM pg_catalog.pg_roles WHERE oid OPERATOR(pg_catalog.=) owner_id) AS is_superuser,
    EXISTS (
        SELECT FROM pg_catalog.unnest(acl) AS item, pg_catalog.aclexplode(ARRAY[item])
        WHERE is_grantable AND grantee OPERATOR(pg_catalog.<>) owner_id
    ) AS has_other_grantor
FROM objects
WHERE current_user OPERATOR(pg_catalog.=) session_user
ORDER BY owner_id
