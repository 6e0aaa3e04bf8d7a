-- Returns the name of each table, and the count and a hash of its rows, as bytea.
WITH tables AS MATERIALIZED (
    -- A dump can reorder inherited columns, so the hash takes them in the order of their names.
    SELECT format('%s.%I', relnamespace::regnamespace, relname) AS name, (
        SELECT string_agg(quote_ident(attname), ', ' ORDER BY attname) FROM pg_attribute
        WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
    ) AS column_list, (SELECT reset_val FROM pg_settings WHERE name = 'search_path') AS session_path
    FROM pg_class
    WHERE relkind = 'r' AND relpersistence = 'p' AND oid >= 16384
)
SELECT convert_to(name, getdatabaseencoding()), convert_to(query_to_xml(format(
    'SELECT pg_catalog.count(*), pg_catalog.sum(pg_catalog.hashtextextended(
        ROW(%s)::pg_catalog.text COLLATE pg_catalog."C", 0)) FROM ONLY %s', column_list, name
), false, true, '')::text, 'UTF8')
FROM tables
-- The planner parses the functions of a table's indexes.
WHERE set_config('search_path', session_path, true) IS NOT NULL
