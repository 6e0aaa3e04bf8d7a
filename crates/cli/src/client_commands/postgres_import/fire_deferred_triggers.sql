-- Fires the constraint triggers that are initially deferred. SET CONSTRAINTS matches every constraint of a
-- name in its schema, so it could not restore the modes of a name that also has an immediate constraint.
DO $$
DECLARE
    names text;
BEGIN
    SELECT string_agg(format('%s.%I', connamespace::regnamespace, conname), ', ') INTO names
    FROM pg_catalog.pg_constraint AS candidate
    WHERE contype = 't' AND condeferred AND has_schema_privilege(connamespace, 'USAGE') AND NOT EXISTS (
        SELECT FROM pg_catalog.pg_constraint
        WHERE conname = candidate.conname AND connamespace = candidate.connamespace AND NOT condeferred
    );
    IF names IS NOT NULL THEN
        EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', names);
        EXECUTE format('SET CONSTRAINTS %s DEFERRED', names);
    END IF;
END
$$
