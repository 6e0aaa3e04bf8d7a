-- Returns statements that give a session the stored settings that a login of "postgres" gets in this database.
SELECT CASE
    -- A configuration cannot be selected before the dump has created it. See ../name_resolution/mod.rs.
    WHEN name OPERATOR(pg_catalog.=) 'default_text_search_config' AND pg_catalog.bool_or(NOT EXISTS (
        SELECT FROM pg_catalog.pg_ts_config WHERE pg_ts_config.oid OPERATOR(pg_catalog.<) '16384'
            AND cfgname OPERATOR(pg_catalog.=) pg_catalog.replace(value, 'pg_catalog.', '')
    )) OVER (PARTITION BY name)
    THEN pg_catalog.format(E'-- Pagefork name resolution: {"text_search_configuration":%s}\n', pg_catalog.to_json(value))
    ELSE pg_catalog.format(E'SELECT FROM pg_catalog.set_config(%L, %L, false);\n', name, value) END
FROM pg_catalog.pg_db_role_setting
    LEFT JOIN pg_catalog.pg_database ON pg_database.oid OPERATOR(pg_catalog.=) setdatabase
    LEFT JOIN pg_catalog.pg_roles ON pg_roles.oid OPERATOR(pg_catalog.=) setrole,
    pg_catalog.unnest(setconfig) AS assignment,
    pg_catalog.split_part(assignment, '=', 1) AS name,
    pg_catalog.regexp_replace(assignment, '^[^=]*=', '') AS value
WHERE (datname OPERATOR(pg_catalog.=) pg_catalog.current_database()) IS NOT FALSE
    AND (rolname OPERATOR(pg_catalog.=) 'postgres') IS NOT FALSE
    AND {is_session_setting}
-- A later statement has precedence.
ORDER BY rolname IS NOT NULL, datname IS NOT NULL, name
