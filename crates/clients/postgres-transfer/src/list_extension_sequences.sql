-- Returns each sequence of an extension whose value pg_dump omits.
SELECT extname::text, nspname::text, relname::text
FROM pg_extension
JOIN pg_depend ON (refclassid, refobjid, deptype) = (pg_extension.tableoid, pg_extension.oid, 'e')
JOIN pg_class ON (pg_class.tableoid, pg_class.oid) = (classid, objid)
JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE relkind = 'S' AND array_position(extconfig, pg_class.oid) IS NULL
ORDER BY pg_class.oid
