-- Rebuilds each index of this database that may depend on libc, ICU or the signedness of char, and records the versions.
-- An expression, a predicate, a container type or an extension's operator class can compare text without an entry in indcollation.
-- src/collations.rs replaces the placeholders in braces.
DO $$
DECLARE
    first_user_oid CONSTANT oid := 16384;
    index_id oid;
    is_usable boolean;
    index_ids oid[] := ARRAY(
        SELECT indexrelid
        FROM pg_index JOIN pg_class ON oid = indexrelid
        WHERE relkind = 'i' AND relpersistence <> 't' AND indisvalid
            AND relnamespace <> 'pg_catalog'::regnamespace
            AND (indexprs IS NOT NULL OR indpred IS NOT NULL
                OR NOT indcollation::oid[] <@ ARRAY[0, '"C"'::regcollation, '"POSIX"'::regcollation]::oid[]
                OR EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (indclass) AND oid >= first_user_oid)
                OR EXISTS (
                    SELECT FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
                    WHERE attrelid = indrelid AND attnum = ANY (indkey)
                        AND (typtype IN ('c', 'd', 'r', 'm') OR typcategory = 'A' OR typname IN ('jsonb', 'char')))));
BEGIN
    UPDATE pg_collation SET collversion = pg_collation_actual_version(oid)
    WHERE collversion IS NOT NULL AND collprovider <> 'd';
    UPDATE pg_database SET datcollversion = pg_database_collation_actual_version(oid)
    WHERE datcollversion IS NOT NULL AND datname = current_database();
    -- An index's functions run as the table's owner, and may name objects without their schema. Every
    -- further name that the superuser resolves has its schema.
    PERFORM {apply_tenant_settings};
    FOREACH index_id IN ARRAY index_ids LOOP
        is_usable := true;
        BEGIN
            EXECUTE pg_catalog.format('REINDEX INDEX %s'::pg_catalog.text, index_id::pg_catalog.regclass);
        EXCEPTION WHEN insufficient_resources OR operator_intervention OR system_error THEN
            RAISE;
        WHEN unique_violation OR exclusion_violation THEN
            -- The tenant can correct the rows with the former versions, unless these are the former versions.
            IF {must_check} THEN
                RAISE;
            END IF;
            is_usable := false;
        WHEN invalid_schema_name OR syntax_error_or_access_rule_violation THEN
            -- Name resolution does not depend on a library, so the index still has the former versions' order.
            is_usable := NOT {must_check};
        WHEN OTHERS OR assert_failure THEN
            is_usable := false;
        END;
        IF NOT is_usable THEN
            -- No query uses an invalid index.
            UPDATE pg_catalog.pg_index SET indisvalid = false WHERE indexrelid OPERATOR(pg_catalog.=) index_id;
        END IF;
        IF NOT is_usable AND {must_check} THEN
            {refuse_new_keys}
        END IF;
        -- The lock table cannot hold the locks of all indexes.
        COMMIT;
    END LOOP;
END
$$
