-- Fires the deferred triggers, as a commit does. SET CONSTRAINTS ALL would override the initial mode of
-- constraints that the script creates later.
DO $$
DECLARE
    names text := (
        SELECT string_agg(format('%s.%I', connamespace::regnamespace, conname), ', ')
        FROM pg_catalog.pg_constraint
        WHERE condeferred AND has_schema_privilege(connamespace, 'USAGE'));
BEGIN
    IF names IS NOT NULL THEN
        EXECUTE format('SET CONSTRAINTS %1$s IMMEDIATE; SET CONSTRAINTS %1$s DEFERRED', names);
    END IF;
END
$$
