-- A script for a superuser, whose result depends on owners, grantors and transaction control.
CREATE ROLE auditor;
CREATE ROLE app;
CREATE ROLE api;
CREATE ROLE "Table ""Owner""";
CREATE EXTENSION citext;
COMMENT ON EXTENSION citext IS 'a changed comment';

-- Owners, none of which may create objects in the schema public.
CREATE TABLE documents (id serial PRIMARY KEY, customer citext, body text);
INSERT INTO documents (customer, body) VALUES ('alice', E'größe\n\\.\n; OWNER TO x;'), ('bob', NULL);
alter table documents add column size integer default 7, OWNER TO "Table ""Owner""";
CREATE VIEW my_documents AS SELECT * FROM documents;
ALTER VIEW my_documents OWNER TO api;
CREATE FUNCTION count_documents(minimum_id integer DEFAULT 0) RETURNS bigint LANGUAGE sql
    SECURITY DEFINER AS 'SELECT count(*) FROM public.documents WHERE id >= minimum_id';
ALTER FUNCTION count_documents OWNER TO api;
CREATE SCHEMA "Private Schema" AUTHORIZATION auditor;
CREATE TYPE "Private Schema".color AS ENUM ('red');
ALTER TYPE "Private Schema".color OWNER TO api;
CREATE TABLE "Private Schema".events (
    id integer GENERATED ALWAYS AS IDENTITY,
    document_id integer REFERENCES documents
) PARTITION BY RANGE (id);
CREATE TABLE "Private Schema".all_events PARTITION OF "Private Schema".events DEFAULT;
ALTER TABLE "Private Schema".events OWNER TO auditor;
COPY "Private Schema".events (document_id) FROM stdin;
1
2
\.
CREATE UNLOGGED TABLE scratch AS SELECT 1 AS id;
CREATE MATERIALIZED VIEW totals AS SELECT 2 AS total;
ALTER MATERIALIZED VIEW totals OWNER TO app;
CREATE SEQUENCE tickets INCREMENT 5 CACHE 3;
ALTER SEQUENCE tickets OWNER TO api;
SELECT setval('tickets', 41, false), lo_from_bytea(7, 'large');
ALTER LARGE OBJECT 7 OWNER TO api;
CREATE PUBLICATION changes;
ALTER PUBLICATION changes OWNER TO api;

-- Policies and grants. The role auditor holds grant options, and so could become the grantor.
ALTER TABLE documents ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON documents TO api USING (customer = current_setting('app.customer'));
GRANT SELECT ON documents, totals TO api;
GRANT SELECT ON my_documents TO auditor WITH GRANT OPTION;
GRANT SELECT ON my_documents TO app, "Table ""Owner""";
REVOKE SELECT ON TABLE my_documents FROM "Table ""Owner""";
GRANT UPDATE (body) ON documents TO auditor WITH GRANT OPTION;
GRANT UPDATE (body) ON documents TO app;
GRANT EXECUTE ON FUNCTION count_documents TO auditor WITH GRANT OPTION;
GRANT EXECUTE ON FUNCTION public.count_documents(minimum_id integer) TO app;
REVOKE ALL ON FUNCTION count_documents FROM PUBLIC;
GRANT USAGE ON SEQUENCE tickets TO auditor WITH GRANT OPTION;
GRANT USAGE ON SEQUENCE tickets TO app;
GRANT SELECT ON LARGE OBJECT 7 TO auditor WITH GRANT OPTION;
GRANT SELECT ON LARGE OBJECT 7 TO app;
GRANT SELECT ON ALL TABLES IN SCHEMA "Private Schema" TO api;
ALTER DEFAULT PRIVILEGES FOR ROLE api GRANT SELECT ON TABLES TO auditor;
set session authorization auditor;
GRANT SELECT ON my_documents TO "Table ""Owner""";
RESET ALL;
RESET ROLE;
CREATE TABLE "Private Schema".of_auditor ();
SET SESSION AUTHORIZATION DEFAULT;

-- Transactions.
CREATE TABLE steps (id serial, name text);
START TRANSACTION ISOLATION LEVEL SERIALIZABLE;
INSERT INTO steps (name) VALUES ('committed');
SAVEPOINT s;
INSERT INTO steps (name) VALUES ('rolled back to a savepoint');
ROLLBACK TO s;
COMMIT AND CHAIN;
INSERT INTO steps (name) VALUES ('rolled back');
ROLLBACK TRANSACTION;
INSERT INTO steps (name) VALUES ('outside a transaction');
ABORT;
CREATE TABLE nodes (id integer PRIMARY KEY, parent_id integer REFERENCES nodes INITIALLY DEFERRED);
BEGIN;
INSERT INTO nodes VALUES (1, 2);
INSERT INTO nodes VALUES (2, NULL);
COMMIT;
CREATE INDEX ON nodes (parent_id);
BEGIN;
INSERT INTO nodes VALUES (3, 4);
INSERT INTO nodes VALUES (4, NULL);
COMMIT;
SELECT relacl FROM pg_class WHERE relname = 'documents';
begin work;
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
SET LOCAL search_path = "Private Schema";
SET LOCAL ROLE auditor;
SELECT set_config('app.step', 'local', true);
CREATE TABLE in_private_schema ();
end;
SET LOCAL search_path = "Private Schema";
CREATE TABLE in_public_schema AS SELECT current_setting('app.step') AS step;
BEGIN;
CREATE TEMP TABLE IF NOT EXISTS pg_temp.steps (name text) ON COMMIT DROP;
INSERT INTO steps (name) VALUES ('temporary');
COMMIT;
CREATE TEMPORARY TABLE steps ON COMMIT DROP AS SELECT 'temporary' AS name;
INSERT INTO steps (name) VALUES ('after the temporary tables');
SELECT set_config('app.step', coalesce(current_setting('app.missing', true), 'session'), false);
SELECT set_config('app.step', 'local', 't');
INSERT INTO steps (name) VALUES (current_setting('app.step'));

-- A deferred trigger sees the rows of its own transaction, and no later one.
CREATE TABLE entries (id integer);
CREATE FUNCTION count_entries() RETURNS trigger LANGUAGE plpgsql SET search_path = public
    AS $$ BEGIN INSERT INTO steps (name) SELECT count(*) FROM entries; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER deferred_count AFTER INSERT ON entries INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION count_entries();
CREATE CONSTRAINT TRIGGER immediate_count AFTER INSERT ON entries DEFERRABLE
    FOR EACH ROW EXECUTE FUNCTION count_entries();
INSERT INTO entries VALUES (1);
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO entries VALUES (2);
COMMIT;
BEGIN READ ONLY;
SELECT count(*) FROM entries;
COMMIT;
BEGIN;
INSERT INTO entries VALUES (3);
INSERT INTO entries VALUES (4);
COMMIT;

-- A custom setting whose assignments are all local ends with its transaction.
CREATE TABLE flags (value text DEFAULT current_setting('app.flag', true));
CREATE FUNCTION set_flag() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM set_config(''app.flag'', ''trigger'', true); RETURN NULL; END';
CREATE TRIGGER set_flag AFTER INSERT ON flags EXECUTE FUNCTION set_flag();
INSERT INTO flags DEFAULT VALUES;
INSERT INTO flags DEFAULT VALUES;
BEGIN;
DO $$ BEGIN PERFORM set_config('app.flag', 'block', true); END $$;
INSERT INTO flags DEFAULT VALUES;
COMMIT;
INSERT INTO flags DEFAULT VALUES;
INSERT INTO flags SELECT set_config('app.inserted', 'local', true);
INSERT INTO flags SELECT current_setting('app.inserted');
SET /* comment */ app.inserted = 'session';
INSERT INTO flags SELECT current_setting('app.inserted');
DO $$ BEGIN EXECUTE 'UPDATE flags' || ' SET ' || 'value = value'; EXECUTE format('UPDATE flags SET %I = value', 'value'); END $$;
INSERT INTO flags DEFAULT VALUES;

-- Deferred and immediate constraints share a name.
CREATE TABLE orders (id integer CONSTRAINT node_key REFERENCES nodes INITIALLY DEFERRED);
CREATE TABLE posts (id integer CONSTRAINT node_key REFERENCES nodes, CONSTRAINT deferred_count CHECK (id > 0));
INSERT INTO posts VALUES (1);

-- Settings that functions assign, also under computed names.
CREATE FUNCTION record_state() RETURNS void LANGUAGE sql AS $$ INSERT INTO public.steps (name)
    SELECT concat_ws(' ', current_setting('app.id', true), current_setting('search_path'), current_user) $$;
DO $$ BEGIN SET LOCAL search_path = other; PERFORM set_config('app.id', 'session', false); END $$;
SELECT record_state();
SELECT set_config(concat('app', chr(46), 'id'), 'Set ' || 'local', true);
SELECT record_state();
BEGIN; SET LOCAL app.id = 2; SET app.id = 3; SET LOCAL app.id = 1; DO $$ BEGIN SET app.id = 1; END $$; END;
SELECT record_state();
DO $$ BEGIN EXECUTE concat_ws(' ', 'SET', lower('APP.ID'), '= 4'); END $$;
BEGIN; SET LOCAL app.id = 5; SAVEPOINT s; SET app.id = 6; ROLLBACK TO s; COMMIT AND CHAIN;
SELECT record_state();
SET LOCAL ROLE app;
SET LOCAL ROLE api;
END;
INSERT INTO flags SELECT set_config('search_path', 'other', true);
SELECT record_state();

-- Temporary tables, cursors and descriptors of large objects end with their transaction.
CREATE FUNCTION stage_rows() RETURNS text LANGUAGE plpgsql
    AS 'BEGIN CREATE TEMP TABLE flags (value text) ON COMMIT DROP; RETURN 1; END';
INSERT INTO flags SELECT stage_rows();
INSERT INTO flags SELECT stage_rows();
BEGIN;
DECLARE ids CURSOR FOR SELECT id FROM entries;
DECLARE held_ids CURSOR WITH HOLD FOR SELECT nextval('tickets');
INSERT INTO flags SELECT lo_open(7, 262144);
COMMIT;
INSERT INTO flags SELECT lo_open(7, 262144) || ' ' || nextval('tickets');
INSERT INTO flags SELECT name FROM pg_cursors WHERE name <> '';
CLOSE held_ids;

-- A deferred trigger that shares its name, causes another, or is created by an INSERT.
INSERT INTO entries VALUES (5);
BEGIN; TRUNCATE entries; INSERT INTO entries VALUES (6); COMMIT;
CREATE FUNCTION add_entries() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO entries VALUES (7); INSERT INTO entries VALUES (8); RETURN NULL; END';
BEGIN; SET CONSTRAINTS ALL IMMEDIATE; COMMIT;
CREATE CONSTRAINT TRIGGER add_entries AFTER INSERT ON posts INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION add_entries();
INSERT INTO posts VALUES (2);
DROP TRIGGER add_entries ON posts;
DROP TRIGGER deferred_count ON entries;
CREATE FUNCTION create_trigger() RETURNS integer LANGUAGE plpgsql AS 'BEGIN CREATE CONSTRAINT TRIGGER deferred_count
    AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_entries(); RETURN 1; END';
INSERT INTO orders VALUES (1);
CREATE INDEX ON orders (id);
INSERT INTO orders SELECT create_trigger();
INSERT INTO entries VALUES (9);
INSERT INTO entries VALUES (10);

SET standard_conforming_strings = off;
INSERT INTO flags VALUES ('a\'); DELETE FROM flags; --');
RESET standard_conforming_strings;
INSERT INTO flags VALUES ('b\');
