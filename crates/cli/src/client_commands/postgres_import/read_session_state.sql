-- Returns the settings that the session has changed, and with $2 its temporary tables. pg_settings omits
-- the role and custom settings, so $1 names the latter. Loading a library defines defaults, which are no change.
-- With $3, one more row shows that a deferred constraint trigger exists.
SELECT 'setting', pg_catalog.lower(name), pg_catalog.current_setting(name)
FROM pg_catalog.pg_settings WHERE source = 'session'
UNION ALL
SELECT 'setting', name, pg_catalog.current_setting(name, true)
FROM pg_catalog.unnest($1) AS name WHERE pg_catalog.current_setting(name, true) <> ''
    AND name NOT IN (SELECT pg_catalog.lower(name) FROM pg_catalog.pg_settings WHERE source = 'default')
UNION ALL
SELECT 'setting', 'role', current_user::pg_catalog.text
UNION ALL
SELECT 'table', relname::pg_catalog.text, '' FROM pg_catalog.pg_class
WHERE $2 AND relnamespace = pg_catalog.pg_my_temp_schema() AND relkind IN ('r', 'p')
UNION ALL
SELECT 'trigger', '', ''
WHERE $3 AND EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE contype = 't' AND condeferred)
