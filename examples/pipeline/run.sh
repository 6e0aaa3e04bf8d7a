#!/bin/sh
# Forks the branch `masked`, migrates once, tests on eight nested forks, and prints the diff. It works on both engines.
# Set PAGEFORK_URL, PAGEFORK_TENANT, and PAGEFORK_TOKEN to a fork token for `masked`.
set -eu

run_sql() {
  pagefork sql "$PAGEFORK_TENANT" "$PAGEFORK_BRANCH" --json "$1"
}

case ${1:-start} in
start)
  pagefork branch run "$PAGEFORK_TENANT" --parent masked -- "$0" migrate-and-test
  ;;
migrate-and-test)
  run_sql "ALTER TABLE users ADD COLUMN team text;
    CREATE TABLE teams (name text PRIMARY KEY);
    INSERT INTO teams VALUES ('default')" >/dev/null
  seq 8 | xargs -P 8 -n 1 pagefork branch run "$PAGEFORK_TENANT" --keep-on-failure 2h -- "$0" test
  pagefork branch diff "$PAGEFORK_TENANT" "$PAGEFORK_BRANCH"
  ;;
test)
  # Every worker inserts the same key, and sees only its own row and the migration's.
  run_sql "INSERT INTO teams VALUES ('test'); SELECT count(*) FROM teams" | grep -F '[[2]]' >/dev/null
  echo "worker $2 passed"
  ;;
esac
