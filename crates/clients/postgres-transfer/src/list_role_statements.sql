-- Returns the statements that create the tenant's own roles, their memberships, comments and grants on parameters. It omits passwords.
WITH tenant_roles AS (SELECT * FROM pg_roles WHERE oid >= 16384)
SELECT statement FROM (
    SELECT 1 AS phase, format('CREATE ROLE %I %s CONNECTION LIMIT %s', rolname, concat_ws(' ',
        CASE WHEN rolcanlogin THEN 'LOGIN' END,
        CASE WHEN rolcreatedb THEN 'CREATEDB' END,
        CASE WHEN rolcreaterole THEN 'CREATEROLE' END,
        CASE WHEN rolbypassrls THEN 'BYPASSRLS' END,
        CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
        'VALID UNTIL ' || quote_literal(rolvaliduntil)), rolconnlimit) AS statement
    FROM tenant_roles
    UNION ALL
    -- Before version 16 a membership has only admin_option. Since then, a role's creator has it without a GRANT.
    SELECT 2, format('GRANT %s TO %s%s', roleid::regrole, member::regrole, ' WITH ' || nullif(concat_ws(', ',
        CASE WHEN bool_or(admin_option) AND member <> 'postgres'::regrole THEN 'ADMIN OPTION' END,
        'INHERIT ' || bool_or((to_jsonb(membership) -> 'inherit_option')::boolean),
        'SET ' || bool_or((to_jsonb(membership) -> 'set_option')::boolean)), ''))
    FROM pg_auth_members AS membership
    WHERE (roleid IN (SELECT oid FROM tenant_roles) OR member IN (SELECT oid FROM tenant_roles))
        AND NOT (member = 'postgres'::regrole AND grantor = 10)
    GROUP BY roleid, member
    UNION ALL
    SELECT 2, format('COMMENT ON ROLE %I IS %L', rolname, description)
    FROM tenant_roles, shobj_description(oid, 'pg_authid') AS description WHERE description IS NOT NULL
    UNION ALL
    -- A statement that names a custom setting gives "postgres" its grant option. No role has settings yet.
    SELECT 2, format('ALTER ROLE postgres RESET %1$I; GRANT SET ON PARAMETER %1$I TO %2$s%3$s', parname,
        CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
    FROM pg_parameter_acl, aclexplode(paracl) WHERE grantee NOT IN (10, 'postgres'::regrole)
) AS statements
ORDER BY phase
