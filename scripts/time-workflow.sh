#!/usr/bin/env bash
# Usage: scripts/time-workflow.sh sqlite|postgres MEGABYTES
# Times each command of the CI workflow once, on a temporary cluster. Needs pagefork, curl and jq.
set -euo pipefail
engine=$1 row_count=$(($2 * 4000)) batch_row_count=400000
data_directory=$(mktemp -d)
pagefork up --data-dir "$data_directory/cluster" --listen 127.0.0.1:0 >"$data_directory/log" 2>&1 &
trap 'kill $!; wait; rm -r "$data_directory"' EXIT
until [[ -f $data_directory/cluster/cluster.json ]]; do kill -0 $!; sleep 0.1; done
PAGEFORK_URL=$(jq -r .url "$data_directory/cluster/cluster.json")
PAGEFORK_TOKEN=$(jq -r .admin_token "$data_directory/cluster/cluster.json")
export PAGEFORK_URL PAGEFORK_TOKEN

# Usage: time_command LABEL EXPECTED_OUTPUT COMMAND...
time_command() {
  local start_micros=${EPOCHREALTIME/[.,]/} output
  if output=$("${@:3}" 2>&1) && [[ $output == *"$2"* ]]; then
    echo "$1: $(((${EPOCHREALTIME/[.,]/} - start_micros) / 1000)) ms"
  else
    echo "$1 failed: $output" >&2
    return 1
  fi
}

pagefork tenant create acme --engine "$engine" >/dev/null 2>&1
pagefork sql acme main "CREATE TABLE users (id integer PRIMARY KEY, name text, notes text)" >/dev/null
[[ $engine == sqlite ]] && name='hex(randomblob(16))' || name='md5(random()::text)'
for ((offset = 0; offset < row_count; offset += batch_row_count)); do
  pagefork sql acme main "WITH RECURSIVE ids (id) AS (VALUES ($offset + 1) UNION ALL
      SELECT id + 1 FROM ids WHERE id < $offset + $batch_row_count AND id < $row_count)
    INSERT INTO users SELECT id, $name, '$(printf 'note %.0s' {1..40})' FROM ids" >/dev/null 2>&1
done
pagefork branch create acme feature --ttl 1h >/dev/null
pagefork sql acme feature "UPDATE users SET name = 'changed' WHERE id IN ($(seq -s, 1 $((row_count / 100)) $row_count))" >/dev/null 2>&1

time_command "two nested runs" "" pagefork branch run acme -- pagefork branch run acme -- true
time_command "token list" "" pagefork token list acme
time_command "diff" "100 updated" pagefork branch diff acme feature
time_command "diff through REST" '"updated_rows":100' \
  curl -sS -H "Authorization: Bearer $PAGEFORK_TOKEN" "$PAGEFORK_URL/v1/tenants/acme/branches/feature/diff"
time_command "schema diff" "No differences" pagefork branch diff acme feature --schema-only
time_command "first 100 rows" note pagefork sql acme feature "SELECT * FROM users ORDER BY id LIMIT 101"
time_command "reset" "" pagefork branch reset acme feature --yes
time_command "schema-only" "" pagefork branch create acme empty --schema-only
time_command "detach" "" pagefork branch create acme detached --detach
time_command "template" "" pagefork tenant create copy --template acme
time_command "count of the detached rows" $row_count pagefork sql acme detached "SELECT count(*) FROM users"
time_command "count of the template's rows" $row_count pagefork sql copy main "SELECT count(*) FROM users"
