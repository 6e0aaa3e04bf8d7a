-- Returns each table of an extension of which pg_dump omits rows, and the clause that selects the other rows.
SELECT extname::text, nspname::text, relname::text, ARRAY(
        SELECT attname::text FROM pg_attribute
        WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum),
    dump_filter
FROM pg_extension
JOIN pg_depend ON (refclassid, refobjid, deptype) = (pg_extension.tableoid, pg_extension.oid, 'e')
JOIN pg_class ON (pg_class.tableoid, pg_class.oid) = (classid, objid)
JOIN pg_namespace ON pg_namespace.oid = relnamespace,
    coalesce(extcondition[array_position(extconfig, pg_class.oid)], 'WHERE false') AS dump_filter
WHERE relkind = 'r' AND dump_filter <> ''
ORDER BY pg_class.oid
