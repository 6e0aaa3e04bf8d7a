-- Every token can read pg_statistic, so ANALYZE must not sample the roles' verifiers.
UPDATE pg_attribute SET attstattarget = 0
WHERE attrelid = 'pg_authid'::regclass AND attname = 'rolpassword' AND attstattarget IS DISTINCT FROM 0;
DELETE FROM pg_statistic USING pg_attribute
WHERE (starelid, staattnum) = (attrelid, attnum) AND attrelid = 'pg_authid'::regclass AND attname = 'rolpassword';
