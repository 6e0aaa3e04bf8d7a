-- The schema of random_recovery.rs. Each table has one column and one index for each access method.
CREATE EXTENSION bloom;

CREATE VIEW methods (name, predicate) AS VALUES
    ('btree', '= %s'), ('hash', '= %s'), ('brin', '= %s'), ('bloom', '= %s'),
    ('gin', '@> ARRAY[%s]'), ('gist', '~= point(%s, 0)'), ('spgist', '~= point(%s, 0)');
CREATE VIEW tables AS SELECT oid::regclass AS name FROM pg_class WHERE relname LIKE 'items%' AND relkind = 'r';

-- Lengthens an index build, so that a persist can fall into it.
CREATE FUNCTION delay_key(id integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN PERFORM pg_sleep(0.01) WHERE id % 100 = 0; RETURN id; END';

CREATE PROCEDURE insert_rows(name text, row_count integer) LANGUAGE plpgsql AS $$ BEGIN
    EXECUTE format('INSERT INTO %s (value) SELECT generate_series(1, %s) / 20 %% 5', name, row_count);
END $$;

CREATE PROCEDURE create_table(name text) LANGUAGE plpgsql AS $$
DECLARE
    method text;
BEGIN
    EXECUTE format('DROP TABLE IF EXISTS %1$s; CREATE TABLE %1$s (
        id integer GENERATED ALWAYS AS IDENTITY, value integer,
        btree integer GENERATED ALWAYS AS (value) STORED, hash integer GENERATED ALWAYS AS (value) STORED,
        brin integer GENERATED ALWAYS AS (value) STORED, bloom integer GENERATED ALWAYS AS (value) STORED,
        gin integer[] GENERATED ALWAYS AS (ARRAY[value]) STORED,
        gist point GENERATED ALWAYS AS (point(value, 0)) STORED,
        spgist point GENERATED ALWAYS AS (point(value, 0)) STORED) WITH (autovacuum_enabled = off)', name);
    FOR method IN SELECT methods.name FROM methods LOOP
        EXECUTE format('CREATE INDEX %1$s_%2$s ON %1$s USING %2$s (%2$s) %3$s', name, method,
            CASE method WHEN 'brin' THEN 'WITH (pages_per_range = 1)' END);
    END LOOP;
END $$;

-- Covers the valid databases, tables and valid indexes, and the rows.
CREATE FUNCTION describe_state() RETURNS text LANGUAGE sql AS $$ SELECT concat_ws(' ',
    (SELECT count(*) FROM pg_database WHERE datconnlimit <> -2),
    (SELECT string_agg(concat_ws(':', name,
        (SELECT count(*) FROM pg_index WHERE indrelid = name AND indisvalid),
        md5(query_to_xml(format('SELECT id, value FROM %s ORDER BY id', name), false, true, '')::text)),
        ' ' ORDER BY name::text) FROM tables))
$$;

-- Runs in a fork. Every table accepts rows, and each index finds all of them.
CREATE PROCEDURE check_tables() LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    item record;
    method record;
    is_correct boolean;
BEGIN
    FOR item IN TABLE tables LOOP
        CALL insert_rows(item.name::text, 2);
        EXECUTE format('SELECT count(*) = count(DISTINCT id) FROM %s', item.name) INTO is_correct;
        ASSERT is_correct, format('the sequence of %s has repeated a value', item.name);
        PERFORM bt_index_parent_check(format('%s_btree', item.name)::regclass, true);
        ASSERT NOT EXISTS (SELECT FROM verify_heapam(item.name)), format('%s is corrupt', item.name);
        FOR method IN SELECT * FROM methods, generate_series(0, 4, 2) AS value LOOP
            EXECUTE format('SELECT ARRAY(SELECT id FROM %1$s WHERE %2$s %3$s ORDER BY id)
                = ARRAY(SELECT id FROM %1$s WHERE value = %4$s ORDER BY id)',
                item.name, method.name, format(method.predicate, method.value), method.value) INTO is_correct;
            ASSERT is_correct, format('the index %s_%s has wrong rows for value=%s', item.name, method.name, method.value);
        END LOOP;
    END LOOP;
END $$;

CALL create_table('items0');
CALL create_table('items1');
CREATE TABLE jobs (id integer) WITH (autovacuum_enabled = off);
CREATE TABLE workers (id integer);
CREATE TABLE pages (padding char(500)) WITH (fillfactor = 10, autovacuum_enabled = off);
