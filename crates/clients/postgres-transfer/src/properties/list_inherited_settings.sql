-- Returns statements that store, for "postgres" in the database in which they run, the settings that it has here because
-- it has them in every database. They skip one that it has in every database there too.
WITH settings AS (
    SELECT setdatabase, assignment, name, value
    FROM pg_db_role_setting LEFT JOIN pg_database ON pg_database.oid = setdatabase, unnest(setconfig) AS assignment,
        split_part(assignment, '=', 1) AS name, substr(assignment, length(name) + 2) AS value
    WHERE setrole = to_regrole('postgres') AND (datname = current_database()) IS NOT FALSE
)
SELECT format(E'DO %L;\n', format(
    'BEGIN IF pg_catalog.array_position(rolconfig, %L) IS NULL FROM pg_catalog.pg_roles WHERE rolname OPERATOR(pg_catalog.=) ''postgres'' '
    'THEN EXECUTE pg_catalog.format(''ALTER ROLE postgres IN DATABASE %%I %%s'', pg_catalog.current_database(), %L); END IF; END',
    assignment, format('SET %I TO %s', name, {setting_value})))
FROM settings
WHERE name NOT IN (SELECT name FROM settings WHERE setdatabase <> 0) AND {is_session_setting}
ORDER BY name
