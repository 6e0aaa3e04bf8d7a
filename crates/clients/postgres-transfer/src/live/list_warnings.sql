-- Returns a message for each risk of following the source, and for each kind of data that is copied only once.
SELECT 'max_slot_wal_keep_size is -1, so the source''s disk fills if this import stops and its slot remains'
WHERE current_setting('max_slot_wal_keep_size') = '-1'
UNION ALL
SELECT format('slot %s of another import is inactive and retains WAL; resume or cancel that import, or drop the slot', slot_name)
FROM pg_replication_slots WHERE starts_with(slot_name, 'pagefork_import_') AND NOT active
UNION ALL
SELECT format('these materialized views are computed once, so refresh them after the cutover: %s', string_agg(oid::regclass::text, ', '))
FROM pg_class WHERE relkind = 'm' HAVING count(*) > 0
UNION ALL
SELECT format('these tables of extensions are copied once and must not change: %s', string_agg(oid::regclass::text, ', '))
FROM pg_class WHERE relkind = 'r' AND oid IN (SELECT unnest(extconfig) FROM pg_extension) HAVING count(*) > 0
