-- A schema whose changes are hard to apply. The second part runs while an import follows.
CREATE EXTENSION citext;
CREATE ROLE app;
ALTER DATABASE postgres SET datestyle = 'SQL, DMY';
ALTER DATABASE postgres SET intervalstyle = 'sql_standard';
ALTER DATABASE postgres SET extra_float_digits = -3;
CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE DOMAIN required_text AS text NOT NULL;
CREATE FUNCTION double_value(value integer) RETURNS integer IMMUTABLE LANGUAGE sql AS 'SELECT value * 2';
CREATE FUNCTION create_long_text(seed text) RETURNS text LANGUAGE sql
    AS $$ SELECT string_agg(md5(seed || index), '') FROM generate_series(1, 300) AS index $$;
CREATE TABLE customers (
    id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email citext UNIQUE, biography required_text,
    score integer, doubled_score integer GENERATED ALWAYS AS (double_value(score)) STORED);
ALTER TABLE customers OWNER TO app;
CREATE TABLE orders (
    id serial PRIMARY KEY, customer_id integer REFERENCES customers ON DELETE CASCADE ON UPDATE CASCADE,
    day date, delay interval, ratio float8, price money, payload bytea, tags text[], state mood, document xml, note text);
CREATE TABLE audit (order_id integer, details json, location point, body text, length integer GENERATED ALWAYS AS (length(body)) STORED);
ALTER TABLE audit REPLICA IDENTITY FULL;
CREATE FUNCTION record_order() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN INSERT INTO audit VALUES (NEW.id, '{"a": 1}', '(1,2)'); RETURN NEW; END $$;
CREATE TRIGGER record_order AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION record_order();
CREATE TABLE events (id integer PRIMARY KEY, name text) PARTITION BY RANGE (id);
CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (0) TO (100);
CREATE TABLE new_events (name text, id integer NOT NULL);
ALTER TABLE events ATTACH PARTITION new_events FOR VALUES FROM (100) TO (200);
CREATE TABLE event_links (event_id integer PRIMARY KEY REFERENCES events);
CREATE TABLE "Odd ""name" ("kéy" citext NOT NULL, dropped integer, value char(5));
ALTER TABLE "Odd ""name" DROP dropped;
CREATE UNIQUE INDEX odd_key ON "Odd ""name" ("kéy");
ALTER TABLE "Odd ""name" REPLICA IDENTITY USING INDEX odd_key;
CREATE TABLE parents (id integer PRIMARY KEY);
CREATE TABLE children (PRIMARY KEY (id)) INHERITS (parents);
CREATE TABLE tickets (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
CREATE TABLE ranks (id integer PRIMARY KEY DEFERRABLE, name text);
ALTER TABLE ranks REPLICA IDENTITY FULL;
CREATE TABLE no_columns ();
ALTER TABLE no_columns REPLICA IDENTITY FULL;
CREATE VIEW order_counts AS SELECT count(*) FROM orders;

INSERT INTO customers (email, biography, score) SELECT index || '@a', create_long_text(index::text), index FROM generate_series(1, 5) AS index;
INSERT INTO orders (customer_id, day, delay, ratio, document) SELECT id, '2020-02-01', '-1 day 2 hours', 0.1::float8 + 0.2, E'\n\n<a/>' FROM customers;
INSERT INTO events VALUES (1, 'a'), (2, 'b'), (101, 'c');
INSERT INTO parents VALUES (1);
INSERT INTO children VALUES (1), (2);
INSERT INTO ranks VALUES (1, 'a'), (2, 'b');
CREATE MATERIALIZED VIEW doubled AS SELECT double_value(1) AS value;
CREATE UNIQUE INDEX ON doubled (value);

-- Changes
UPDATE customers SET score = score + 1;
UPDATE customers SET id = DEFAULT WHERE id = 2;
DELETE FROM customers WHERE id = 3;
INSERT INTO orders (customer_id, day, delay, ratio, price, payload, tags, state, document, note) VALUES
    (1, '2021-03-04', '-1 year -2 days', pi(), 12.34, '\x00ff27', '{NULL,"NULL","a''\\b"}', 'glad', E'\n\n<b/>', E'it''s \\ é 🙂\n');
INSERT INTO audit (order_id, body) VALUES (0, create_long_text('a')), (0, create_long_text('a')), (0, create_long_text('a'));
UPDATE audit SET order_id = -1 WHERE ctid = (SELECT min(ctid) FROM audit WHERE order_id = 0);
DELETE FROM audit WHERE ctid = (SELECT min(ctid) FROM audit WHERE order_id = 0) OR order_id = 1;
UPDATE events SET id = 150 WHERE id = 1;
INSERT INTO event_links VALUES (150);
TRUNCATE events CASCADE;
INSERT INTO events VALUES (3, 'd'), (103, 'e');
INSERT INTO "Odd ""name" VALUES ('Key', 'abcde'), (create_long_text('k')::varchar(2500), 'b');
UPDATE "Odd ""name" SET value = 'xyz';
UPDATE "Odd ""name" SET "kéy" = 'KEY' WHERE "kéy" = 'key';
DELETE FROM ONLY parents;
TRUNCATE ONLY parents;
INSERT INTO tickets DEFAULT VALUES;
UPDATE tickets SET id = DEFAULT;
UPDATE ranks SET id = 3 - id;
INSERT INTO no_columns SELECT FROM generate_series(1, 3);
DELETE FROM no_columns WHERE ctid = '(0,1)';
SAVEPOINT discarded;
INSERT INTO parents VALUES (9);
ROLLBACK TO discarded;
CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY);
INSERT INTO children SELECT generate_series(10, 5000);
