#!/bin/sh
# Makes authors.name NOT NULL with each tool in "$@", on its own fork, and checks that the child rows remain.
# Runs under `pagefork branch run`, on either engine.
set -eu
cd "$(dirname "$0")"
PATH=$PWD/../node_modules/.bin:$PATH

run_sql() {
  pagefork sql "$PAGEFORK_TENANT" "$PAGEFORK_BRANCH" "$@"
}

apply_migration() {
  case $1 in
  alembic) /usr/bin/python3 -m alembic upgrade head ;;
  kysely) node kysely-migrate.js ;;
  drizzle-kit) drizzle-kit migrate ;;
  # These variables keep Prisma from contacting its servers. Its JavaScript engine needs no binary.
  prisma)
    CHECKPOINT_DISABLE=1 PRISMA_SCHEMA_ENGINE_BINARY=/bin/false PRISMA_QUERY_ENGINE_LIBRARY=/bin/false \
      prisma migrate deploy
    ;;
  esac
}

if [ "$1" = --on-fork ]; then
  apply_migration "$2"
  run_sql --json "SELECT title, name FROM books JOIN authors ON authors.id = author_id ORDER BY 1" |
    grep -F '[["Letters","Ada"],["Notes","Ada"]]'
  run_sql "INSERT INTO authors VALUES (2, NULL)" 2>&1 | grep -i 'not.null'
  run_sql --json "DELETE FROM authors; SELECT count(*) FROM books" | grep -F '[[0]]'
  exit
fi

run_sql "CREATE TABLE authors (id integer PRIMARY KEY, name text);
  CREATE TABLE books (title text PRIMARY KEY, author_id integer REFERENCES authors (id) ON DELETE CASCADE);
  INSERT INTO authors VALUES (1, 'Ada');
  INSERT INTO books VALUES ('Notes', 1), ('Letters', 1)"
run_sql <prisma/baseline.sql
for tool; do
  pagefork branch run "$PAGEFORK_TENANT" -- ./run.sh --on-fork "$tool"
done
