-- Fires the deferred triggers and restores each constraint's initial mode, as a commit does.
-- SET CONSTRAINTS ALL would override the initial mode of constraints that the script creates later.
DO $$
DECLARE
    deferrable_names text;
    deferred_names text;
BEGIN
    SELECT string_agg(name, ', '), string_agg(name, ', ') FILTER (WHERE condeferred)
    INTO deferrable_names, deferred_names
    FROM pg_catalog.pg_constraint, format('%s.%I', connamespace::regnamespace, conname) AS name
    WHERE condeferrable AND has_schema_privilege(connamespace, 'USAGE');
    IF deferrable_names IS NOT NULL THEN
        EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', deferrable_names);
    END IF;
    IF deferred_names IS NOT NULL THEN
        EXECUTE format('SET CONSTRAINTS %s DEFERRED', deferred_names);
    END IF;
END
$$
