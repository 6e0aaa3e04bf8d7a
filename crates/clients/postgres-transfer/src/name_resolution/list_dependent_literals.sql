-- A literal of a domain has the base type, so only a type that contains a domain runs its checks during parsing.
WITH RECURSIVE containers (container_type, element_type) AS MATERIALIZED (
    SELECT oid, greatest(typbasetype, typelem) FROM pg_type WHERE oid >= 16384
    UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range
    UNION ALL SELECT reltype, atttypid FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE reltype <> 0 AND atttypid >= 16384
), dependent_types (type_id) AS (
    SELECT contypid FROM pg_constraint
        JOIN pg_depend ON classid = pg_constraint.tableoid AND objid = pg_constraint.oid
        LEFT JOIN pg_operator ON refclassid = pg_operator.tableoid AND refobjid = pg_operator.oid
        JOIN pg_proc ON pg_proc.oid = CASE refclassid WHEN 'pg_proc'::regclass THEN refobjid ELSE oprcode::oid END
        JOIN pg_language ON pg_language.oid = prolang
    WHERE contypid <> 0 AND pg_proc.oid >= 16384 AND lanname NOT IN ('c', 'internal')
    UNION SELECT container_type FROM containers JOIN dependent_types ON element_type = type_id
)
SELECT convert_to(format('''::%s', oid::regtype), getdatabaseencoding())
FROM dependent_types JOIN pg_type ON oid = type_id WHERE typtype <> 'd' ORDER BY 1
