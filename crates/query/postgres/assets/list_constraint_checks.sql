-- For each partition bound, and each CHECK constraint of a table or domain, that may depend on libc or ICU,
-- returns a transaction that formats its check. Formatting locks the table, and the lock table cannot hold all.
-- A check is the constraint's OID, or for a bound 0 and the partition's OID, and a query that describes a violating row. The planner would skip that row.
WITH RECURSIVE byte_orders (collations) AS (SELECT ARRAY[0, '"C"'::regcollation, '"POSIX"'::regcollation]::oid[]),
containers (container_type, element_type) AS MATERIALIZED (
    SELECT oid, greatest(typbasetype, typelem) FROM pg_type
    UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range
    UNION ALL SELECT reltype, atttypid FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE reltype <> 0),
text_types (text_type) AS (
    SELECT oid FROM pg_type WHERE typcollation <> 0 OR oid = 'jsonb'::regtype
    UNION SELECT container_type FROM containers JOIN text_types ON element_type = text_type),
-- These can compare text although the column has no collation. IS TRUE makes the planner hash text_types.
container_columns (relation, column_number) AS NOT MATERIALIZED (
    SELECT attrelid, attnum FROM pg_attribute WHERE attcollation = 0 AND (atttypid IN (TABLE text_types)) IS TRUE),
domain_containers (type_id) AS (
    SELECT contypid FROM pg_constraint WHERE contype = 'c' AND contypid <> 0 AND connamespace::regnamespace::text <> 'information_schema'
    UNION SELECT container_type FROM containers JOIN domain_containers ON element_type = type_id),
-- `source` has a row (ctid, value) for each value of type_id in a column, at any depth.
stored_values (relation, type_id, source) AS (
    SELECT attrelid, atttypid, format('(SELECT ctid, %I FROM ONLY %s) AS _ (ctid, value)', attname, attrelid::regclass) COLLATE "C"
    FROM pg_attribute JOIN pg_class ON oid = attrelid
    WHERE relkind = 'r' AND (atttypid IN (TABLE domain_containers)) IS TRUE
    UNION ALL
    SELECT relation, part_type, format('(SELECT ctid, %s FROM %s) AS _ (ctid, value)', part_sql, source)
    FROM stored_values, LATERAL (
        -- This returns the underlying type. A cast to another domain would evaluate all its constraints.
        SELECT typbasetype, 'coalesce(value, NULL)' FROM pg_type WHERE oid = type_id AND typtype = 'd'
        UNION ALL SELECT typelem, 'pg_catalog.unnest(value)' FROM pg_type WHERE oid = type_id
        UNION ALL SELECT rngtypid, 'pg_catalog.unnest(value)' FROM pg_range WHERE rngmultitypid = type_id
        UNION ALL SELECT rngsubtype, unnest('{pg_catalog.lower(value),pg_catalog.upper(value)}'::text[]) FROM pg_range WHERE rngtypid = type_id
        UNION ALL SELECT atttypid, format('(value).%I', attname) FROM pg_type JOIN pg_attribute ON attrelid = typrelid WHERE oid = type_id
    ) AS _ (part_type, part_sql)
    WHERE (part_type IN (TABLE domain_containers)) IS TRUE),
enum_domains (domain_id, enum_id) AS (
    SELECT oid, typbasetype FROM pg_type WHERE typbasetype IN (SELECT enumtypid FROM pg_enum)
    UNION ALL SELECT oid, enum_id FROM pg_type JOIN enum_domains ON typbasetype = domain_id),
-- No operator accepts a domain over an enum, so both operands of such a comparison in a bound are cast to the enum.
enum_casts (prefix_sql, suffix_sql) AS MATERIALIZED (
    SELECT string_agg('regexp_replace(', ''), string_agg(format(', %L, %L, ''g'')',
        format($$ (OPERATOR\(pg_catalog\.[<=>]+\) (?:ANY \(ARRAY\[)?'(?:[^']|'')*')::%s(?=[]),])$$, regexp_replace(domain_id::regtype::text, '[][\\^$.|?*+(){}]', '\\\&', 'g')),
        format('::%1$s \1::%1$s', replace(enum_id::regtype::text, '\', '\\'))), '')
    FROM enum_domains),
constraints (constraint_id, relation, domain_id, description, expression_sql) AS (
    SELECT 0::oid, oid, 0::oid, 'its partition bound', format('%spg_get_partition_constraintdef(%s)%s', prefix_sql, oid, suffix_sql)
    FROM pg_class, byte_orders, enum_casts
    WHERE relispartition AND EXISTS (
        SELECT FROM pg_partition_ancestors(oid) JOIN pg_partitioned_table ON partrelid = relid
        WHERE partexprs IS NOT NULL OR EXISTS (
            -- With a deterministic collation, equality and hashes of built-in strings depend only on bytes.
            SELECT FROM unnest(partcollation::oid[], partclass::oid[]) AS _ (collation_id, class_id)
            JOIN pg_collation ON pg_collation.oid = collation_id JOIN pg_opclass ON pg_opclass.oid = class_id
            WHERE collation_id <> ALL (collations) AND (partstrat = 'r' OR NOT collisdeterministic
                OR opcintype <> ALL ('{text,bpchar,name}'::regtype[]::oid[]))
        ) OR EXISTS (
            SELECT FROM container_columns WHERE relation = partrelid AND column_number = ANY (partattrs)))
    UNION ALL
    SELECT oid, conrelid, contypid, format('constraint %I', conname),
        -- In a check, VALUE has the innermost type, and a cast to a domain would evaluate its NOT VALID constraints.
        -- A constraint that uses another domain therefore cannot be verified, and any stored value invalidates it.
        CASE WHEN contypid <> 0 AND conbin::text LIKE '%{COERCETODOMAIN %' OR EXISTS (
            SELECT FROM regexp_matches(conbin::text, '(RELABELTYPE :arg )?[{]COERCETODOMAINVALUE :typeId ([0-9]+)', 'g') AS match
            JOIN pg_type ON pg_type.oid = match[2]::oid WHERE match[1] IS NULL AND typtype = 'd')
        THEN 'SELECT false::text'
        ELSE format('SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE oid = %s', oid) END
    FROM pg_constraint, byte_orders
    WHERE contype = 'c' AND convalidated
        AND (EXISTS (
            SELECT FROM regexp_matches(conbin::text,
                '(?:opfuncid (67|157) :(?:opresulttype 16 :opretset false :opcollid 0|hashfuncid 0 :negfuncid 0 :useOr [a-z]+) :)?inputcollids? \(?o? ?([0-9 ]+)', 'g') AS match
            JOIN pg_collation ON pg_collation.oid = ANY (string_to_array(trim(match[2]), ' ')::oid[])
            -- With a deterministic collation, texteq (67) and textne (157) compare only bytes.
            WHERE pg_collation.oid <> ALL (collations) AND (match[1] IS NULL OR NOT collisdeterministic))
            OR 0 = ANY (conkey)
            OR EXISTS (SELECT FROM pg_type WHERE oid = contypid AND typcollation = 0 AND (oid IN (TABLE text_types)) IS TRUE)
            OR EXISTS (SELECT FROM container_columns WHERE relation = conrelid AND column_number = ANY (conkey)))),
checks (constraint_id, relation, source, description, expression_sql) AS (
    SELECT constraint_id, relation, format('ONLY %s', relation::regclass), description, expression_sql FROM constraints WHERE domain_id = 0
    UNION ALL
    -- VALUE has the collation of the domain's base type. A null does not depend on a library.
    SELECT constraint_id, stored_values.relation,
        format('(SELECT ctid, coalesce(value, NULL)%s FROM %s WHERE pg_catalog.num_nonnulls(value)::boolean OFFSET 0) AS _ (ctid, value)',
            ' COLLATE ' || nullif(base.typcollation, 0)::regcollation, source),
        description, expression_sql
    FROM constraints JOIN stored_values ON type_id = domain_id
    JOIN pg_type ON pg_type.oid = domain_id JOIN pg_type AS base ON base.oid = pg_type.typbasetype)
-- With the tenant's settings, the text of a constant could be read back as another value.
SELECT format('BEGIN READ ONLY; SET LOCAL extra_float_digits = 3; SET LOCAL DateStyle = ISO; SET LOCAL IntervalStyle = postgres;
        SELECT %L || expression || %L || expression || %L FROM (SELECT (%s) OFFSET 0) AS _ (expression)
        WHERE expression IS NOT NULL; ROLLBACK',
    -- A function may name objects of the schema that "$user" is for the table's owner. It comes last,
    -- so that it hides no object that "postgres" finds.
    concat(constraint_id, CASE constraint_id WHEN 0 THEN relation END) || format($$ SELECT FROM current_setting('search_path') AS search_path, set_config('search_path',
            concat_ws(', ', search_path, CASE WHEN strpos(search_path, '"$user"') > 0 THEN %L END), true);
        SELECT FROM set_config('pagefork.violating_rows', ARRAY(SELECT ctid FROM %s WHERE NOT ($$,
        relowner::regrole, source),
    -- The owner may have written a row, so that row must also violate the constraint with its order of the schemas.
    format($$))::text, true);
        SELECT FROM set_config('search_path', replace(current_setting('search_path'), '"$user"', %L), true);
        SELECT %L FROM %s WHERE current_setting('pagefork.violating_rows') <> '{}' AND CASE
            WHEN ctid IN (SELECT pg_catalog.unnest(current_setting('pagefork.violating_rows')::pg_catalog.tid[])) THEN NOT ($$,
        relowner::regrole, format('a row of %s violates %s', relation::regclass, description), source),
    ') END LIMIT 1', expression_sql)
FROM checks JOIN pg_class ON oid = relation
WHERE relkind = 'r' AND relpersistence <> 't'
