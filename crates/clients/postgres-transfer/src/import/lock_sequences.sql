-- A rollback does not undo nextval() or setval(). ALTER SEQUENCE gives a sequence a new file, which a
-- rollback discards, and makes other sessions wait for this transaction before they use it.
DO $$
DECLARE
    entry record;
BEGIN
    FOR entry IN
        SELECT oid::regclass AS name, seqincrement AS increment, relowner::regrole AS owner,
            pg_has_role(relowner, 'USAGE') AS is_member
        FROM pg_sequence JOIN pg_class ON oid = seqrelid
        WHERE relpersistence <> 't'
        ORDER BY oid
    LOOP
        IF NOT entry.is_member THEN
            EXECUTE format('GRANT %s TO SESSION_USER', entry.owner);
        END IF;
        EXECUTE format('ALTER SEQUENCE %s INCREMENT BY %s', entry.name, entry.increment);
        IF NOT entry.is_member THEN
            EXECUTE format('REVOKE %s FROM SESSION_USER', entry.owner);
        END IF;
    END LOOP;
END
$$
