-- Rebuilds each index of this database that may depend on libc or ICU, and records their versions.
-- An expression, a predicate or a container type can compare text without an entry in indcollation.
-- src/collations.rs replaces the placeholders in braces.
DO $$
DECLARE
    index_id oid;
    index_ids oid[] := ARRAY(
        SELECT indexrelid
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
    -- An index's functions run as the table's owner, and may name objects without their schema. Every
    -- further name that the superuser resolves has its schema.
    PERFORM {apply_tenant_settings};
    FOREACH index_id IN ARRAY index_ids LOOP
        BEGIN
            EXECUTE pg_catalog.format('REINDEX INDEX %s'::pg_catalog.text, index_id::pg_catalog.regclass);
        EXCEPTION WHEN invalid_schema_name OR syntax_error_or_access_rule_violation THEN
            -- Name resolution does not depend on a library, so the index still has the former versions' order.
            IF {must_check} THEN
                RAISE;
            END IF;
        WHEN data_exception OR integrity_constraint_violation OR plpgsql_error OR assert_failure OR sql_routine_exception
            OR cardinality_violation OR case_not_found OR feature_not_supported OR program_limit_exceeded
        THEN
            IF {must_check} THEN
                RAISE;
            END IF;
            -- No other versions are known with which the tenant could correct it. No query uses an invalid index.
            UPDATE pg_catalog.pg_index SET indisvalid = false WHERE indexrelid OPERATOR(pg_catalog.=) index_id;
        END;
        -- The lock table cannot hold the locks of all indexes.
        COMMIT;
    END LOOP;
END
$$
