-- Undoes create_checker_role.sql, if that has run.
DO $$
BEGIN
    IF to_regrole('pagefork_constraint_checker') IS NOT NULL THEN
        DROP OWNED BY pagefork_constraint_checker;
        DROP ROLE pagefork_constraint_checker;
    END IF;
    UPDATE pg_database SET datconnlimit = -3 - datconnlimit WHERE datconnlimit <= -3;
END
$$
