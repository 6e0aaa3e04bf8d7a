-- Returns the OID of each B-tree on text that disagrees with this machine's libraries, as far as
-- statement_timeout allows. Any other error is no evidence.
DO $$
DECLARE
    index_id oid;
    computes_text boolean;
    stale_ids oid[] := '{}';
BEGIN
    FOR index_id, computes_text IN
        SELECT indexrelid, expressions ~ ':inputcollid [1-9]' AS has_text_function
        FROM pg_index JOIN pg_class ON oid = indexrelid, concat(indexprs, indpred) AS expressions
        WHERE relkind = 'i' AND relpersistence <> 't' AND indisvalid
            AND relam = (SELECT oid FROM pg_am WHERE amname = 'btree')
            AND (expressions ~ ':inputcollid [1-9]'
                OR NOT indcollation::oid[] <@ ARRAY[0, '"C"'::regcollation, '"POSIX"'::regcollation]::oid[])
            -- Such code can return other keys without its session's settings, so a difference would be no evidence.
            AND NOT EXISTS (
                WITH RECURSIVE trees (tree, is_transparent) AS (
                    SELECT expressions COLLATE "C", true
                    UNION
                    SELECT prosqlbody::text COLLATE "C", provolatile = 'i' AND (pg_proc.oid < 16384 OR prosqlbody IS NOT NULL
                        OR prolang IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal')))
                    FROM trees, regexp_matches(tree, ':(?:op)?funcid ([0-9]+)', 'g') AS match
                    JOIN pg_proc ON pg_proc.oid = match[1]::oid)
                SELECT FROM trees
                WHERE NOT is_transparent OR tree ~ '[{](COERCEVIAIO|COERCETODOMAIN|SQLVALUEFUNCTION|XMLEXPR|JSON[A-Z]*|RANGETBLENTRY|RTE) ')
        ORDER BY has_text_function DESC, relpages
    LOOP
        BEGIN
            PERFORM bt_index_check(index_id, heapallindexed => computes_text);
        EXCEPTION
            WHEN index_corrupted OR data_corrupted THEN stale_ids := stale_ids || index_id;
            WHEN query_canceled THEN EXIT;
            WHEN OTHERS THEN NULL;
        END;
    END LOOP;
    PERFORM set_config('pagefork.stale_indexes', stale_ids::text, false);
END
$$;
SELECT unnest(current_setting('pagefork.stale_indexes')::oid[])
