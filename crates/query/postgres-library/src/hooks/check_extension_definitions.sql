-- A C function that is declared for a tenant's type would take the tenant's value for a pointer.
-- The script resolves names in the newest catalog, so an object that this snapshot lacks is refused too.
DO $$ DECLARE description text; BEGIN
    WITH RECURSIVE definitions (classid, objid) AS (
        SELECT classid, objid FROM pg_depend
        WHERE refclassid = 'pg_extension'::regclass AND refobjid = '%u' AND deptype = 'e'
        UNION
        -- Rules, defaults, constraints, indexes, triggers and the members of operator families.
        SELECT part.classid, part.objid FROM definitions JOIN pg_depend part
            ON (refclassid, refobjid) = (definitions.classid, definitions.objid) AND deptype IN ('a', 'i')
    ), used_objects AS (
        TABLE definitions UNION SELECT refclassid, refobjid FROM definitions JOIN pg_depend USING (classid, objid)
    )
    SELECT pg_describe_object(classid, objid, 0) INTO description FROM used_objects
    WHERE (CASE classid
        WHEN 'pg_class'::regclass THEN (SELECT relowner FROM pg_class WHERE oid = objid)
        WHEN 'pg_collation'::regclass THEN (SELECT collowner FROM pg_collation WHERE oid = objid)
        WHEN 'pg_language'::regclass THEN (SELECT lanowner FROM pg_language WHERE oid = objid)
        WHEN 'pg_opclass'::regclass THEN (SELECT opcowner FROM pg_opclass WHERE oid = objid)
        WHEN 'pg_operator'::regclass THEN (SELECT oprowner FROM pg_operator WHERE oid = objid)
        WHEN 'pg_opfamily'::regclass THEN (SELECT opfowner FROM pg_opfamily WHERE oid = objid)
        WHEN 'pg_proc'::regclass THEN (SELECT proowner FROM pg_proc WHERE oid = objid)
        WHEN 'pg_ts_config'::regclass THEN (SELECT cfgowner FROM pg_ts_config WHERE oid = objid)
        WHEN 'pg_ts_dict'::regclass THEN (SELECT dictowner FROM pg_ts_dict WHERE oid = objid)
        WHEN 'pg_type'::regclass THEN (SELECT typowner FROM pg_type WHERE oid = objid)
        ELSE current_user::regrole::oid
    END IN (SELECT oid FROM pg_roles WHERE rolsuper)) IS NOT TRUE;
    IF FOUND THEN
        RAISE insufficient_privilege USING MESSAGE = concat('an extension''s script runs as a superuser, and must not use ',
            description, '; rename or drop it, or install the extension in another schema');
    END IF;
END $$
