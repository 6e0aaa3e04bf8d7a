-- Resets the custom settings that $1 names, except those of a library that the session has not changed.
SELECT pg_catalog.set_config(name, NULL, true)
FROM pg_catalog.unnest($1) AS name WHERE pg_catalog.current_setting(name, true) <> ''
    AND name NOT IN (SELECT pg_catalog.lower(name) FROM pg_catalog.pg_settings WHERE source <> 'session')
