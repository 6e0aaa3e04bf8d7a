-- Rebuilds each index of this database that may depend on libc or ICU, and records their versions.
-- An expression, a predicate or a container type can compare text without an entry in indcollation.
-- src/collations.rs replaces the placeholder in braces.
DO $$
DECLARE
    statement text;
    statements text[] := ARRAY(
        SELECT format('REINDEX INDEX %s', indexrelid::regclass)
        FROM pg_index JOIN pg_class ON oid = indexrelid
        WHERE relkind = 'i' AND relpersistence <> 't' AND indisvalid
            AND relnamespace <> 'pg_catalog'::regnamespace
            AND (indexprs IS NOT NULL OR indpred IS NOT NULL
                OR NOT indcollation::oid[] <@ ARRAY[0, '"C"'::regcollation, '"POSIX"'::regcollation]::oid[]
                OR EXISTS (
                    SELECT FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
                    WHERE attrelid = indrelid AND attnum = ANY (indkey)
                        AND (typtype IN ('c', 'd', 'r', 'm') OR typcategory = 'A' OR typname = 'jsonb'))));
BEGIN
    UPDATE pg_collation SET collversion = pg_collation_actual_version(oid)
    WHERE collversion IS NOT NULL AND collprovider <> 'd';
    UPDATE pg_database SET datcollversion = pg_database_collation_actual_version(oid)
    WHERE datcollversion IS NOT NULL AND datname = current_database();
    -- An index's functions run as the table's owner, and may name objects without their schema. The
    -- superuser resolves no further name.
    PERFORM {apply_tenant_settings};
    FOREACH statement IN ARRAY statements LOOP
        EXECUTE statement;
        -- The lock table cannot hold the locks of all indexes.
        COMMIT;
    END LOOP;
END
$$
