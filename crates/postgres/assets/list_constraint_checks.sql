-- For each partition bound and CHECK constraint of this database that may depend on libc or ICU, returns
-- a query that describes a row that violates it. The planner would skip such a row.
WITH byte_orders (collations) AS (SELECT ARRAY[0, '"C"'::regcollation, '"POSIX"'::regcollation]::oid[]),
-- These can compare text although the column has no collation.
container_columns (relation, column_number) AS NOT MATERIALIZED (
    SELECT attrelid, attnum FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
    WHERE typtype IN ('c', 'd', 'r', 'm') OR typcategory = 'A' OR typname = 'jsonb'),
constraints (relation, description, expression) AS (
    SELECT oid, 'its partition bound', pg_get_partition_constraintdef(oid)
    FROM pg_class, byte_orders
    WHERE relispartition AND EXISTS (
        SELECT FROM pg_partition_ancestors(oid) JOIN pg_partitioned_table ON partrelid = relid
        WHERE partexprs IS NOT NULL OR NOT partcollation::oid[] <@ collations OR EXISTS (
            SELECT FROM container_columns WHERE relation = partrelid AND column_number = ANY (partattrs)))
    UNION ALL
    SELECT conrelid, format('constraint %I', conname), pg_get_expr(conbin, conrelid)
    FROM pg_constraint, byte_orders
    WHERE contype = 'c' AND convalidated AND conrelid <> 0
        AND (EXISTS (
            SELECT FROM regexp_matches(conbin::text, 'inputcollids? \(?o? ?([0-9 ]+)', 'g') AS match
            WHERE NOT string_to_array(trim(match[1]), ' ')::oid[] <@ collations)
            OR 0 = ANY (conkey)
            OR EXISTS (SELECT FROM container_columns WHERE relation = conrelid AND column_number = ANY (conkey)))
        -- A constraint that depends on the time or on other rows can be violated on any machine.
        AND conbin::text NOT LIKE '%SQLVALUEFUNCTION%'
        AND NOT EXISTS (
            SELECT FROM regexp_matches(conbin::text, 'funcid ([0-9]+)', 'g') AS match
            JOIN pg_proc ON pg_proc.oid = match[1]::oid
            WHERE provolatile <> 'i'))
SELECT format('SELECT %L FROM ONLY %s WHERE NOT (%s) LIMIT 1',
    format('a row of %s violates %s', relation::regclass, description), relation::regclass, expression)
FROM constraints JOIN pg_class ON oid = relation
WHERE relkind = 'r' AND relpersistence <> 't' AND expression IS NOT NULL
