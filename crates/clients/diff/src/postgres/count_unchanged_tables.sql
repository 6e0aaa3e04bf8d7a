-- The catalogs' rows belong to the snapshot, and the functions read the newest catalog.
SELECT count(*) FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE pg_class.oid::regclass::text = ANY ($1::text[])
    AND relfilenode = pg_relation_filenode(pg_class.oid)
    AND (pg_identify_object_as_address(pg_class.tableoid, pg_class.oid, 0)).object_names = ARRAY[nspname, relname]::text[]
    AND NOT EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped
            AND (pg_identify_object_as_address(pg_class.tableoid, attrelid, attnum)).object_names[3] IS DISTINCT FROM attname)
