-- Returns each table whose rows an import copies, as the JSON of `Table`. $1 is the encoding of the transfer.
SELECT json_build_object(
    'id', class.oid::bigint,
    'name', format('%I.%I', nspname, relname),
    'extension_filter', extension_filter,
    'is_followed', table_id IS NULL,
    'has_full_identity', relreplident = 'f',
    'columns', ARRAY(
        SELECT json_build_object(
            'name', quote_ident(attname),
            'name_in_hex', encode(convert_to(attname, $1), 'hex'),
            'type_id', atttypid::bigint,
            'type_modifier', atttypmod,
            'type_name', format_type(atttypid, -1),
            'is_generated', attgenerated = 's',
            'is_published', attgenerated = '' OR current_setting('server_version_num')::integer >= 180000,
            'is_always_identity', attidentity = 'a',
            'key_operator', (
                SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
                FROM pg_index, unnest(indkey::smallint[], indclass::oid[]) AS keys (key_number, class_id)
                    JOIN pg_opclass ON pg_opclass.oid = class_id
                    JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
                    JOIN pg_am ON pg_am.oid = opcmethod AND amname = 'btree'
                    JOIN pg_operator ON pg_operator.oid = amopopr
                WHERE indrelid = attrelid AND key_number = attnum AND attgenerated = ''
                    AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
                LIMIT 1))
        FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
        ORDER BY attnum))::text
FROM pg_class AS class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    LEFT JOIN (
        SELECT table_id, condition FROM pg_extension, unnest(extconfig, extcondition) AS tables (table_id, condition)
    ) AS extension_tables (table_id, extension_filter) ON table_id = class.oid
WHERE relkind = 'r' AND relpersistence <> 't' AND class.oid >= 16384 AND nspname <> 'information_schema'
    AND (table_id IS NOT NULL
        OR NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class.tableoid, class.oid, 'e')))
ORDER BY relpages, class.oid
