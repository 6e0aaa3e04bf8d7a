-- Returns the statements that store the settings of the tenant's roles for all databases.
SELECT format('ALTER ROLE %I SET %I TO %s', rolname, name, {setting_value})
FROM pg_roles, unnest(rolconfig) AS assignment,
    split_part(assignment, '=', 1) AS name, substr(assignment, length(name) + 2) AS value
WHERE oid >= 16384 OR rolname = 'postgres'
