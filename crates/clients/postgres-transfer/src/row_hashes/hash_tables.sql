-- Returns names and hashes, as bytea. $1 is a variant of Scope, and $2 and $3 are the fields of SourceSettings.
-- A table's hash covers its row count and its ordinary columns. Each derived column has its own, which pairs
-- each value with its row.
WITH RECURSIVE element_types (container_id, element_id) AS (
    SELECT oid, greatest(typbasetype, typelem) FROM pg_type
    UNION ALL
    SELECT reltype, atttypid FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid WHERE reltype >= 16384
), xml_types (id) AS (
    SELECT 'xml'::regtype::oid UNION SELECT container_id FROM element_types JOIN xml_types ON id = element_id
), columns AS (
    -- A dump can reorder inherited columns, so the hashes take them in the order of their names.
    SELECT attrelid, string_agg(name, ', ' ORDER BY attname) FILTER (WHERE NOT is_derived) AS ordinary_names,
        array_agg(name ORDER BY attname) FILTER (WHERE is_derived) AS derived_names
    FROM pg_attribute, quote_ident(attname) AS name,
        LATERAL (SELECT attgenerated = 's' OR atttypid IN (TABLE xml_types)) AS kinds (is_derived)
    WHERE attrelid >= 16384 AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
    GROUP BY attrelid
), tables AS (
    SELECT format('%s.%I', relnamespace::regnamespace, relname) AS name, ordinary_names, derived_names
    FROM pg_class LEFT JOIN columns ON attrelid = oid
    WHERE relkind = 'r' AND relpersistence = 'p' AND oid >= 16384 AND ($1 = 'All' OR derived_names IS NOT NULL
        AND ($1 = 'Derived' OR age(pg_class.xmin) <= 0)
        -- The target can have another version of an extension.
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (pg_class.tableoid, oid, 'e')))
), queries AS MATERIALIZED (
    SELECT name || ARRAY(SELECT format('%s.%s', name, unnest(derived_names))) AS names, format(
        'SELECT pg_catalog.concat_ws('' '', pg_catalog.concat(pg_catalog.count(*), '':'', pg_catalog.sum(hashes.row_hash))%s) AS hashes
        FROM ONLY %s AS source, LATERAL (SELECT %s OFFSET 0) AS hashes (row_hash)',
        (SELECT string_agg(format(', pg_catalog.concat(pg_catalog.sum(%s))',
            format(template, 'source.' || column_name, 'hashes.row_hash')), '') FROM unnest(derived_names) AS column_name),
        name, format(template, ordinary_names, 0)) AS sql
    FROM tables, format('pg_catalog.hashtextextended(pg_catalog.md5(pg_catalog.convert_to(
        ROW(%%s)::pg_catalog.text, %L)) COLLATE pg_catalog."C", %%s)', $3::text) AS template
)
SELECT convert_to(name, $3::text), convert_to(hash, 'UTF8')
-- The planner parses the functions of a table's indexes.
FROM queries, query_to_xml(sql || left(set_config('search_path', $2, true), 0), false, true, '') AS result,
    unnest(names, string_to_array(substring(result::text FROM '<hashes>(.*)</hashes>'), ' ')) AS hashes (name, hash)
