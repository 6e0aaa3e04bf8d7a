-- Unlogged relations that ALTER TABLE ... SET LOGGED could not convert, and one index of each access method.
CREATE EXTENSION bloom;
CREATE UNLOGGED TABLE carts (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, owner_id integer,
    location point, tags integer[], note text);
CREATE UNLOGGED TABLE owners (id serial PRIMARY KEY, cart_id integer REFERENCES carts);
ALTER TABLE carts ADD FOREIGN KEY (owner_id) REFERENCES owners;
CREATE INDEX ON carts USING hash (owner_id);
CREATE INDEX ON carts USING brin (owner_id);
CREATE INDEX ON carts USING bloom (owner_id);
CREATE INDEX ON carts USING gin (tags);
CREATE INDEX ON carts USING gist (location);
CREATE INDEX ON carts USING spgist (location);
INSERT INTO owners SELECT FROM generate_series(1, 10);
INSERT INTO carts (owner_id, location, tags)
    SELECT id % 10 + 1, point(id, id), ARRAY[id] FROM generate_series(1, 1000) AS id;
UPDATE carts SET note = (SELECT string_agg(md5(id::text), '') FROM generate_series(1, 300) AS id) WHERE id = 1;

CREATE TABLE events (id integer PRIMARY KEY) PARTITION BY RANGE (id);
CREATE UNLOGGED TABLE all_events PARTITION OF events DEFAULT;
INSERT INTO events SELECT generate_series(1, 20);

CREATE FUNCTION get_key(integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
CREATE UNLOGGED TABLE foreign_rows AS SELECT generate_series(1, 30) AS id;
CREATE INDEX ON foreign_rows (get_key(id));
CREATE OR REPLACE FUNCTION get_key(integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1 / 0; END';
CREATE ROLE other;
GRANT other TO postgres;
GRANT CREATE ON SCHEMA public TO other;
ALTER TABLE foreign_rows OWNER TO other;
REVOKE other FROM postgres;
