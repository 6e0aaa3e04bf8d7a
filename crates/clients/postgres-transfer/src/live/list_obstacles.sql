-- Returns a message for each property of the source that prevents an import. $1 has the tables to copy, and $2
-- those to follow. $3 says whether the import follows at all, and $4 whether it is an upgrade. A message has a table's
-- ID if an upgrade can copy that table instead of following it.
WITH copied_tables AS (SELECT oid, oid::regclass AS name FROM pg_class WHERE oid IN (SELECT unnest($1::oid[]))),
followed_tables AS (
    SELECT oid, oid::regclass AS name, relowner, relpersistence, relreplident, (
        SELECT (indkey::smallint[])[:indnkeyatts - 1] FROM pg_index JOIN pg_class AS index ON index.oid = indexrelid
        WHERE indrelid = class.oid AND indisvalid AND indimmediate AND relam = (SELECT oid FROM pg_am WHERE amname = 'btree')
            AND CASE class.relreplident WHEN 'i' THEN indisreplident WHEN 'd' THEN indisprimary END
    ) AS key_numbers
    FROM pg_class AS class WHERE oid IN (SELECT unnest($2::oid[]))
), server (obstacle, is_present) AS (
    VALUES ('wal_level is not logical; set it, and restart the source', current_setting('wal_level') <> 'logical'),
        ('the source is a standby; use its primary', pg_is_in_recovery()),
        ('the import needs two free replication slots; raise max_replication_slots, or drop unused slots',
            current_setting('max_replication_slots')::integer - (SELECT count(*) FROM pg_replication_slots) < 2),
        ('the import needs two free WAL senders; raise max_wal_senders',
            current_setting('max_wal_senders')::integer - (SELECT count(*) FROM pg_stat_replication) < 2),
        ('the role cannot create a publication; grant it CREATE on the database',
            NOT has_database_privilege(current_database(), 'CREATE')),
        ('the database has large objects, whose changes PostgreSQL does not publish; import without --follow and --cutover',
            NOT $4 AND EXISTS (SELECT FROM pg_largeobject_metadata))
)
SELECT NULL::oid, obstacle FROM server WHERE is_present AND $3
UNION ALL
SELECT NULL, format('the role cannot read every row of table %s; grant it SELECT and BYPASSRLS', name)
FROM copied_tables WHERE NOT has_table_privilege(oid, 'SELECT') OR row_security_active(oid)
UNION ALL
SELECT NULL, format('the role cannot read sequence %s; grant it SELECT', seqrelid::regclass)
FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE relpersistence <> 't' AND NOT has_sequence_privilege(seqrelid, 'SELECT')
UNION ALL
SELECT NULL, format('the role cannot publish table %s; grant it the role %s', name, relowner::regrole)
FROM followed_tables WHERE NOT $4 AND NOT pg_has_role(relowner, 'USAGE')
UNION ALL
SELECT oid, format('table %s is unlogged; run ALTER TABLE %1$s SET LOGGED', name) FROM followed_tables WHERE relpersistence = 'u'
UNION ALL
SELECT oid, format('table %s has no usable replica identity; add a primary key, or run ALTER TABLE %1$s REPLICA IDENTITY FULL', name)
FROM followed_tables WHERE relreplident <> 'f' AND key_numbers IS NULL
UNION ALL
SELECT oid, format('the replica identity of table %s has the generated column %I; choose another with ALTER TABLE', name, attname)
FROM followed_tables JOIN pg_attribute ON attrelid = oid
WHERE NOT attisdropped AND (attgenerated <> '' AND attnum = ANY (key_numbers) OR attgenerated = 'v' AND relreplident = 'f')
UNION ALL
SELECT NULL, format('%s %I of table %s would fire again on the branch; run ALTER TABLE %3$s ENABLE %4$s %2$I', kind, object_name, name, upper(kind))
FROM followed_tables JOIN (
    SELECT 'trigger', tgname, tgrelid, tgenabled FROM pg_trigger UNION ALL SELECT 'rule', rulename, ev_class, ev_enabled FROM pg_rewrite
) AS objects (kind, object_name, table_id, mode) ON table_id = oid
WHERE mode IN ('A', 'R')
