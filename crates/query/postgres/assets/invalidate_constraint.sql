-- Marks a CHECK constraint NOT VALID, and those from which it is inherited, because they describe its rows too.
-- New rows must still satisfy them. src/collations.rs replaces the placeholder in braces.
WITH RECURSIVE ancestors AS (
    SELECT oid, conrelid, conname FROM pg_constraint WHERE oid = {constraint_id}
    UNION
    SELECT parent.oid, parent.conrelid, parent.conname
    FROM ancestors JOIN pg_inherits ON inhrelid = ancestors.conrelid
    JOIN pg_constraint AS parent ON parent.conrelid = inhparent AND parent.conname = ancestors.conname
    WHERE parent.contype = 'c' AND NOT parent.connoinherit)
UPDATE pg_constraint SET convalidated = false WHERE oid IN (SELECT oid FROM ancestors) AND contype = 'c'
