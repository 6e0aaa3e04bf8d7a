-- Makes the preloaded library refuse the queries of each ancestor of a partition. The policy itself restricts nothing, and
-- unlike a constraint it locks no other partition. src/collations.rs replaces the placeholder in braces.
DO $$
DECLARE
    table_id regclass;
BEGIN
    FOR table_id IN
        SELECT relid FROM pg_partition_ancestors({partition_id})
        WHERE relid <> {partition_id}::oid
            AND NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = relid AND polname = 'partition_check_required')
    LOOP
        EXECUTE format('CREATE POLICY partition_check_required ON %s AS RESTRICTIVE USING (true)', table_id);
    END LOOP;
END
$$
