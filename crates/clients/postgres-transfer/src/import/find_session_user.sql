-- Returns whether an existing definition mentions SESSION_USER. OIDs below 16384 are built in.
SELECT count(*) > 0 FROM (
    SELECT coalesce(pg_get_function_sqlbody(oid), prosrc) FROM pg_proc WHERE oid >= 16384
    UNION ALL
    SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adbin::text ~ 'SQLVALUEFUNCTION'
    UNION ALL
    SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conbin::text ~ 'SQLVALUEFUNCTION'
    UNION ALL
    SELECT concat(pg_get_expr(polqual, polrelid), ' ', pg_get_expr(polwithcheck, polrelid)) FROM pg_policy
    WHERE concat(polqual, polwithcheck) ~ 'SQLVALUEFUNCTION'
    UNION ALL
    SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384 AND ev_action::text ~ 'SQLVALUEFUNCTION'
    UNION ALL
    SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal
    UNION ALL
    SELECT typdefault FROM pg_type
) AS definitions (definition)
WHERE definition ~* 'session_user'
