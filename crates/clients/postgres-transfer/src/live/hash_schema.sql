-- Returns a JSON object with a hash of each definition in the database, by its description. It reads only the
-- transaction's snapshot, and locks no user table. TRUNCATE, VACUUM FULL, REINDEX and temporary objects change no hash.
WITH schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'),
relations AS (
    SELECT class.*, format('relation %I.%I', nspname, relname) AS description
    FROM pg_class AS class JOIN schemas ON schemas.oid = relnamespace WHERE relkind NOT IN ('i', 'I')
), types AS (
    SELECT type.*, format('type %I.%I', nspname, typname) AS description
    FROM pg_type AS type JOIN schemas ON schemas.oid = typnamespace WHERE typrelid = 0 AND typelem = 0
), relation_parts (relation_id, definition) AS (
    SELECT oid, ROW(oid, relkind, relowner, relacl, relpersistence, relreplident, relrowsecurity, relforcerowsecurity, relpartbound)::text FROM relations
    -- ALTER COLUMN ... TYPE ... USING can change the values and no field of this row, but it replaces the row.
    UNION ALL SELECT attrelid, ROW(attnum, xmin)::text FROM pg_attribute WHERE attnum > 0 AND attrelid >= 16384
    UNION ALL SELECT indrelid, ROW(relname, indisunique, indisreplident, indkey, indclass, indexprs, indpred)::text
        FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indisvalid AND relname !~ '_cc(new|old)\d*$'
    UNION ALL SELECT conrelid, ROW(conname, contype, convalidated, condeferrable, condeferred, conkey, confrelid, confupdtype, confdeltype, conbin)::text FROM pg_constraint
    UNION ALL SELECT adrelid, adbin::text FROM pg_attrdef
    UNION ALL SELECT tgrelid, part::text FROM pg_trigger AS part WHERE NOT tgisinternal
    UNION ALL SELECT ev_class, part::text FROM pg_rewrite AS part WHERE oid >= 16384
    UNION ALL SELECT polrelid, part::text FROM pg_policy AS part
    UNION ALL SELECT seqrelid, part::text FROM pg_sequence AS part
    UNION ALL SELECT inhrelid, part::text FROM pg_inherits AS part
    UNION ALL SELECT stxrelid, stxname::text FROM pg_statistic_ext
), definitions (description, definition) AS (
    SELECT description, definition FROM relation_parts JOIN relations ON oid = relation_id
    UNION ALL SELECT description, types::text FROM types
    UNION ALL SELECT description, part::text FROM pg_enum AS part JOIN types ON types.oid = enumtypid
    UNION ALL SELECT description, part::text FROM pg_constraint AS part JOIN types ON types.oid = contypid
    UNION ALL SELECT format('schema %I', nspname), schemas::text FROM schemas
    UNION ALL SELECT format('function %I.%I', nspname, proname), part::text FROM pg_proc AS part JOIN schemas ON schemas.oid = pronamespace
    UNION ALL SELECT format('operator %I.%s', nspname, oprname), part::text FROM pg_operator AS part JOIN schemas ON schemas.oid = oprnamespace
    UNION ALL SELECT format('collation %I.%I', nspname, collname), part::text FROM pg_collation AS part JOIN schemas ON schemas.oid = collnamespace
    UNION ALL SELECT format('extension %I', extname), extversion FROM pg_extension
    UNION ALL SELECT 'the casts', part::text FROM pg_cast AS part WHERE oid >= 16384
    UNION ALL SELECT 'the text search configurations', part::text FROM pg_ts_config_map AS part WHERE mapcfg >= 16384
    UNION ALL SELECT 'the text search dictionaries', part::text FROM pg_ts_dict AS part WHERE oid >= 16384
    UNION ALL SELECT 'the event triggers', part::text FROM pg_event_trigger AS part
    UNION ALL SELECT 'the default privileges', part::text FROM pg_default_acl AS part
    UNION ALL SELECT 'the comments', ROW(objsubid, description)::text FROM pg_description WHERE objoid >= 16384
    UNION ALL SELECT 'the large objects', '' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
)
SELECT coalesce(json_object_agg(description, hash), '{}')::text FROM (
    SELECT description, sum(hashtextextended(definition COLLATE "C", 0))::text AS hash FROM definitions GROUP BY description
) AS hashes
