-- Returns the operators and functions, other than built-in ones, that the stored expressions of each object use.
-- An object includes its rules, policies, constraints, triggers, defaults and indexes.
-- $1 is a ReferenceKind of mod.rs. The results are bytea, because a name need not be UTF-8.
WITH trees (class_id, object_id, tree) AS (
    SELECT 'pg_class'::regclass, ev_class, concat(ev_qual, ev_action) FROM pg_rewrite WHERE ev_class >= 16384
    UNION ALL SELECT 'pg_class', polrelid, concat(polqual, polwithcheck) FROM pg_policy
    UNION ALL SELECT 'pg_class', conrelid, conbin::text FROM pg_constraint
    UNION ALL SELECT 'pg_type', contypid, conbin::text FROM pg_constraint
    UNION ALL SELECT 'pg_type', oid, typdefaultbin::text FROM pg_type
    UNION ALL SELECT 'pg_class', tgrelid, tgqual::text FROM pg_trigger
    UNION ALL SELECT 'pg_class', adrelid, adbin::text FROM pg_attrdef
    UNION ALL SELECT 'pg_class', indrelid, concat(indexprs, indpred)
        FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indisvalid OR relkind = 'I'
    UNION ALL SELECT 'pg_class', partrelid, partexprs::text FROM pg_partitioned_table
    UNION ALL SELECT 'pg_statistic_ext', oid, stxexprs::text FROM pg_statistic_ext
    UNION ALL SELECT 'pg_proc', oid, concat(prosqlbody, proargdefaults) FROM pg_proc WHERE oid >= 16384
), uses AS MATERIALIZED (
    SELECT class_id, object_id, field[1] AS kind, used_id
    FROM trees,
        regexp_matches(tree, ':(opnos?|funcid|aggfnoid|winfnoid|eqop|sortop|cycle_mark_neop) (?:[(]o )?([0-9 ]+)', 'g') AS field,
        unnest(string_to_array(trim(field[2]), ' ')::oid[]) AS used_id
    WHERE object_id >= 16384 AND used_id >= 16384
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = class_id AND objid = object_id AND deptype = 'e')
), descriptions AS (
    SELECT object_names[1] AS schema_name, object_names[2] AS name,
        CASE WHEN kind IN ('opno', 'opnos') THEN format('%s %s', count(*), used_id::regoperator)
            WHEN kind IN ('funcid', 'aggfnoid', 'winfnoid') THEN used_id::regprocedure::text
            ELSE used_id::regoperator::text END AS description
    FROM uses, LATERAL (
        SELECT CASE class_id WHEN 'pg_type'::regclass THEN parse_ident(object_names[1]) ELSE object_names END AS object_names
        FROM pg_identify_object_as_address(class_id, object_id, 0)
    ) AS address
    WHERE CASE $1
        WHEN 'Equality' THEN kind = 'opno' AND used_id IN (SELECT oid FROM pg_operator WHERE oprname = '=')
        WHEN 'RowComparison' THEN kind = 'opnos' OR kind = 'opno' AND used_id IN (SELECT oid FROM pg_operator WHERE oprname = '<>')
        WHEN 'Call' THEN kind IN ('opno', 'funcid')
        WHEN 'Any' THEN true END
    GROUP BY object_names, kind, used_id
)
SELECT convert_to(format('%I.%I', schema_name, name), getdatabaseencoding()),
    convert_to(string_agg(description, '; ' ORDER BY description COLLATE "C"), getdatabaseencoding())
FROM descriptions WHERE schema_name !~ '^pg_' GROUP BY schema_name, name
