-- Returns statements that give the database in which they run this one's owner, connection limit, settings and grants.
WITH database AS (
    SELECT oid, datdba, datconnlimit, acldefault('d', datdba) AS default_acl, coalesce(datacl, acldefault('d', datdba)) AS acl
    FROM pg_database WHERE datname = current_database()
), privileges AS (
    SELECT grantee, privilege_type, is_grantable FROM database, aclexplode(acl) WHERE grantee <> datdba
), default_privileges AS (
    SELECT grantee, privilege_type, is_grantable FROM database, aclexplode(default_acl) WHERE grantee <> datdba
), commands (role_id, prefix, suffix) AS (
    -- The database's name belongs between prefix and suffix.
    SELECT datdba, 'ALTER', format('OWNER TO %s', datdba::regrole)
    FROM database JOIN pg_roles ON pg_roles.oid = datdba WHERE rolname <> 'postgres' AND NOT rolsuper
    UNION ALL
    SELECT 0, 'ALTER', format('CONNECTION LIMIT %s', datconnlimit) FROM database WHERE datconnlimit >= 0
    UNION ALL
    SELECT setrole,
        CASE setrole WHEN 0 THEN 'ALTER' ELSE format('ALTER ROLE %s IN', setrole::regrole) END,
        format('SET %I TO %s', name, {setting_value})
    FROM database JOIN pg_db_role_setting ON setdatabase = database.oid, unnest(setconfig) AS assignment,
        split_part(assignment, '=', 1) AS name, substr(assignment, length(name) + 2) AS value
    UNION ALL
    SELECT grantee, format('REVOKE %s ON', privilege_type), 'FROM PUBLIC'
    FROM (TABLE default_privileges EXCEPT TABLE privileges) AS revoked
    UNION ALL
    SELECT datdba, format('REVOKE %s ON', privilege_type), format('FROM %s', datdba::regrole)
    FROM database, aclexplode(default_acl)
    WHERE grantee = datdba AND privilege_type NOT IN (SELECT privilege_type FROM aclexplode(acl) WHERE grantee = datdba)
    UNION ALL
    SELECT grantee, format('GRANT %s ON', privilege_type), concat(
        'TO ', CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
        CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END
    )
    FROM (TABLE privileges EXCEPT TABLE default_privileges) AS granted
)
SELECT format(E'DO %L;\n', concat(
    'BEGIN ',
    CASE WHEN role_id <> 0 THEN format(
        'IF pg_catalog.to_regrole(%1$L) IS NULL THEN CREATE ROLE %1$s ROLE SESSION_USER; END IF; ', role_id::regrole
    ) END,
    CASE WHEN is_owner_change THEN format(
        'IF NOT pg_catalog.pg_has_role(%1$L::pg_catalog.regrole, ''USAGE'') THEN GRANT %1$s TO SESSION_USER; END IF; ', role_id::regrole
    ) END,
    format('EXECUTE pg_catalog.format(''%%s DATABASE %%I %%s'', %L, pg_catalog.current_database(), %L); END', prefix, suffix)
))
FROM commands, starts_with(suffix, 'OWNER TO') AS is_owner_change
-- A change of the owner would take over the grants to the former one. After a grant option, a REVOKE would not act as the owner.
ORDER BY is_owner_change DESC, starts_with(prefix, 'GRANT'), prefix, suffix
