-- A statement of PL/pgSQL, for an invalid index with the OID index_id. A search in the former order can miss a
-- conflicting key, so the table of a unique or exclusion index must accept no new row.
DECLARE
    key_index record;
BEGIN
    FOR key_index IN
        SELECT indrelid, relname
        FROM pg_catalog.pg_index JOIN pg_catalog.pg_class ON oid OPERATOR(pg_catalog.=) indexrelid
        WHERE indexrelid OPERATOR(pg_catalog.=) index_id AND (indisunique OR indisexclusion)
    LOOP
        EXECUTE pg_catalog.format(
            'ALTER TABLE ONLY %s DROP CONSTRAINT IF EXISTS %2$I, ADD CONSTRAINT %2$I CHECK (false) NO INHERIT NOT VALID'::pg_catalog.text,
            key_index.indrelid::pg_catalog.regclass, pg_catalog.concat('reindex_required_', key_index.relname));
    END LOOP;
EXCEPTION WHEN wrong_object_type THEN
    -- A materialized view has no constraints.
    NULL;
END;
