#!/usr/bin/env bash
# Freezes the stored formats of a release: generate.sh PAGEFORK_BINARY OUTPUT_DIRECTORY
#
# Writes data.tar.xz (the data directory of `pagefork up`, a backup and tokens), and what read.sh prints
# when the same release reopens it. Run it as root, with PostgreSQL 15, curl, jq, psql and sqlite3 installed.
set -euo pipefail

if [[ -z ${HAS_MOUNT_NAMESPACE:-} ]]; then
  HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
fi
script_directory=$(realpath "$(dirname "$0")")
PAGEFORK_BINARY=$(realpath "$1")
mkdir -p "$2"
output_directory=$(realpath "$2")
export PAGEFORK_BINARY PAGEFORK_URL=http://127.0.0.1:7790 PAGEFORK_TOKEN

# The longest that the catalog accepts. Deleted branches and TTLs in the archive end after this time.
readonly MAX_DURATION=3660d
# Each takes a 4 KiB batch, so together they fill one 16 MiB segment of a WAL.
readonly FILLER_ENTRY_COUNT=4500

work_directory=$(mktemp -d)
mount -t tmpfs -o size=512m tmpfs "$work_directory"
trap 'jobs -p | xargs -r kill 2> /dev/null || true; wait; cd /; umount --lazy "$work_directory"; rmdir "$work_directory"' EXIT
cd "$work_directory"
mkdir -m 700 data data/tokens

pagefork() { "$PAGEFORK_BINARY" "$@"; }
send_request() { curl -sS --fail-with-body -H "Authorization: Bearer $PAGEFORK_TOKEN" "$@"; }
wait_until() {
  for _ in {1..1200}; do "$@" && return; sleep 0.1; done
  echo "timed out waiting for: $*" >&2
  return 1
}

start_cluster() {
  "$PAGEFORK_BINARY" up --data-dir data --listen "${PAGEFORK_URL#*//}" &
  cluster_pid=$!
  wait_until test -f data/cluster.json
  PAGEFORK_TOKEN=$(<data/admin-token)
}
stop_cluster() { kill "$cluster_pid"; wait "$cluster_pid"; }

# Node addresses are part of the data. These ports are below the range that `pagefork up` picks from.
write_topology() {
  jq -n '{format_version: 1, log_replica_count: 1, storage_replica_count: 1, nodes: [
    $ARGS.positional | to_entries[] | (.value | split("-")) as [$role, $number]
    | {role: $role, number: ($number | tonumber), address: "127.0.0.1:\(7791 + .key)"}]}' \
    --args "$@" > data/topology.json
}

create_token() { pagefork token create "$1" --json "${@:3}" | tee token.json | jq -r .token > "data/tokens/$1.$2"; }

write_sqlite_tenant() {
  local tenant=$1 lsn creator_id
  pagefork tenant create "$tenant" --retention $MAX_DURATION --json | jq -r .token > "data/tokens/$tenant.rotated"
  pagefork token rotate "$tenant" --yes --json | jq -r .token > "data/tokens/$tenant.tenant"
  pagefork tenant update "$tenant" --quota max_branches=77
  pagefork import "$tenant" main large.db
  pagefork sql "$tenant" main "UPDATE items SET value = 'first' WHERE id % 100 = 0"
  lsn=$(pagefork branch show "$tenant" main --json | jq .head_lsn)
  pagefork sql "$tenant" main "UPDATE items SET value = 'second' WHERE id % 200 = 0"
  pagefork branch create "$tenant" past --lsn "$lsn"
  pagefork branch create "$tenant" at-time --timestamp "$(date -u +%FT%T.%6NZ)"
  for branch in feature team/login deleted purged reset; do
    pagefork branch create "$tenant" $branch
    pagefork sql "$tenant" $branch "INSERT INTO items (value) VALUES ('$branch')"
  done
  pagefork branch create "$tenant" orphan --parent purged
  pagefork branch delete "$tenant" purged --purge --yes
  pagefork branch delete "$tenant" feature
  pagefork branch undelete "$tenant" feature
  pagefork branch delete "$tenant" deleted
  pagefork branch reset "$tenant" reset --source past
  pagefork branch update "$tenant" feature --protected
  pagefork sql "$tenant" team/login 'DELETE FROM items WHERE id > 50; VACUUM'
  send_request -H 'Idempotency-Key: key' "$PAGEFORK_URL/v1/tenants/$tenant/branches" -d '{"name": "expiring"}'
  send_request -X PATCH -H "Pagefork-If: timeline_id=$(pagefork branch show "$tenant" past --json | jq .timeline_id)" \
    "$PAGEFORK_URL/v1/tenants/$tenant/branches/past" -d '{"protected": true}'
  pagefork branch update "$tenant" expiring --ttl $MAX_DURATION
  pagefork branch create "$tenant" temporary --ttl 1h
  pagefork branch delete "$tenant" temporary

  create_token "$tenant" read --access read --branch main
  create_token "$tenant" write --access write --ttl $MAX_DURATION
  create_token "$tenant" fork --access fork
  PAGEFORK_TOKEN=$(<"data/tokens/$tenant.fork") pagefork branch create "$tenant" owned
  create_token "$tenant" revoked --access write
  pagefork token revoke "$tenant" "$(jq -r .id token.json)"
  create_token "$tenant" creator --access tenant
  creator_id=$(jq -r .id token.json)
  PAGEFORK_TOKEN=$(<"data/tokens/$tenant.creator") create_token "$tenant" descendant --access read
  pagefork token revoke "$tenant" "$creator_id"

  for suffix in deleted purged; do pagefork tenant create "$tenant-$suffix" --retention $MAX_DURATION; done
  pagefork sql "$tenant-deleted" main "CREATE TABLE items (id, value); INSERT INTO items VALUES (1, 'kept')"
  pagefork tenant delete "$tenant-deleted"
  pagefork tenant undelete "$tenant-deleted"
  pagefork tenant delete "$tenant-deleted"
  pagefork tenant delete "$tenant-purged" --purge --yes
  pagefork key rotate signing --yes
  # An open snapshot takes a lease after 2 s.
  { echo 'BEGIN; SELECT count(*) FROM items;'; sleep 4; echo 'COMMIT;'; } | pagefork sql "$tenant" main
}

write_postgres_branch() {
  pagefork sql postgres main "INSERT INTO items VALUES (0, 'before $1')"
  pagefork branch create postgres "$1"
  pagefork sql postgres "$1" "UPDATE items SET value = '$1' WHERE id % 10 = 1"
}

# A release with unlogged tables stores their rows at a clean stop.
write_unlogged_tenant() {
  local definition="CREATE UNLOGGED TABLE items (id serial PRIMARY KEY, value text);
    CREATE UNLOGGED TABLE details (item_id integer REFERENCES items, content text)"
  local insertion="INSERT INTO items (value) SELECT md5(current_database() || id) FROM generate_series(1, 300) id;
    INSERT INTO details SELECT id, repeat(value, 5000) FROM items WHERE id % 100 = 0"
  pagefork tenant create unlogged --engine postgres --postgres-version 15 --retention $MAX_DURATION
  pagefork sql unlogged main 'CREATE DATABASE second'
  for database in postgres second; do
    PGPASSWORD=$PAGEFORK_TOKEN psql -X "postgresql://unlogged~main@${PAGEFORK_URL#*//}/$database" -c "$definition; $insertion"
  done
  pagefork branch create unlogged written
  pagefork sql unlogged written "$insertion; UPDATE items SET value = 'written' WHERE id % 10 = 1"
}

# Each role's password is its name. It ends with the admin token that set it, so no key rotation may follow.
write_password_tenant() {
  create_role() { pagefork sql passwords "$1" "CREATE ROLE $2 LOGIN PASSWORD '$2'"; }
  pagefork tenant create passwords --engine postgres --postgres-version 15 --retention $MAX_DURATION
  create_role main set_on_main
  pagefork branch create passwords open
  create_role open set_on_open
  create_token passwords revoked --access write
  PAGEFORK_TOKEN=$(<data/tokens/passwords.revoked) create_role open set_by_revoked_token
  pagefork token revoke passwords "$(jq -r .id token.json)"
  pagefork branch create passwords open-fork --parent open
  pagefork branch create passwords protected
  pagefork branch update passwords protected --protected
  create_role protected set_on_protected
  pagefork branch create passwords protected-fork --parent protected
}

# Leaves a stage, a lease and a pin open.
start_long_operations() {
  pagefork tenant create importing
  { cat <(head -c 2500000 large.db); sleep 10; } | send_request -T - "$PAGEFORK_URL/v1/tenants/importing/branches/main/database" &
  { echo 'BEGIN; SELECT count(*) FROM items;'; sleep 10; echo 'COMMIT;'; } | pagefork sql in-snapshot main &
  # This backup pins the tenant, and then blocks on reading the previous manifest from a FIFO.
  pagefork backup create blocked-backup --tenant filler
  for manifest in blocked-backup/tenants/*/manifest-*; do rm "$manifest"; mkfifo "$manifest"; done
  pagefork sql filler main 'INSERT INTO counters VALUES (0)'
  timeout --signal KILL 4 "$PAGEFORK_BINARY" backup create blocked-backup --tenant filler || true
}

has_snapshot() { compgen -G "data/$1/*/snapshot-*" > /dev/null; }

# A node with less than 64 MiB of free space takes a snapshot as soon as one WAL segment is full.
force_snapshots() {
  local node_id
  node_id=$(jq '.nodes[] | select(.role == "query") | .id' data/cluster.json)
  for ((index = 0; index < FILLER_ENTRY_COUNT; index++)); do
    echo "url = $PAGEFORK_URL/v1/cluster/nodes/$node_id/drain"
  done | send_request -X DELETE --config -
  pagefork tenant create filler
  { echo 'CREATE TABLE counters (value);'; seq -f 'INSERT INTO counters VALUES (%.0f);' $FILLER_ENTRY_COUNT; } | pagefork sql filler main
  start_long_operations
  fallocate --length $(($(df --output=avail -B1 . | tail -1) - (48 << 20))) ballast
  wait_until has_snapshot log-1
  wait_until has_snapshot controller-1
  rm ballast
  sleep 8
}

remove_second_query_node() {
  local node
  node=$(jq -c '[.nodes[] | select(.role == "query")][1]' data/cluster.json)
  kill -KILL "$(jq .pid <<< "$node")"
  sleep 7
  pagefork cluster remove "$(jq .id <<< "$node")" --yes
}

# Larger than one record, so that its import is staged. Rows repeat, so that the archive stays small.
sqlite3 large.db "CREATE TABLE items (id INTEGER PRIMARY KEY, value);
  INSERT INTO items SELECT value, (SELECT hex(randomblob(1900))) FROM generate_series(1, 700)"

# Everything is written twice: first for the snapshots and the layer files, then for the WALs.
write_topology controller-1 log-1 storage-1 query-1
start_cluster
write_sqlite_tenant in-snapshot
pagefork tenant create postgres --engine postgres --postgres-version 15 --retention $MAX_DURATION
pagefork sql postgres main "CREATE TABLE items AS SELECT id, md5(id::text) AS value FROM generate_series(1, 300) id;
  CREATE INDEX ON items (id)"
write_postgres_branch in-snapshot
force_snapshots
pagefork backup create data/backup
stop_cluster

write_topology controller-1 log-1 storage-1 query-1 storage-2 query-2
start_cluster
pagefork cluster status --wait=balanced
remove_second_query_node
PAGEFORK_TOKEN=$(pagefork key rotate admin --yes --json | jq -r .admin_token)
write_sqlite_tenant in-wal
pagefork backup restore data/backup --tenant in-snapshot --as restored
# Storage nodes flush within 15 s, and remove moved segments. The commits after this stay in the backlog.
sleep 40
write_postgres_branch in-wal
write_unlogged_tenant
write_password_tenant
pagefork sql in-wal main "INSERT INTO items (value) VALUES ('in the backlog')"
pagefork backup create data/backup
stop_cluster

write_topology controller-1 log-1 storage-1 query-1 storage-2
rm -r data/logs data/query-2
tar --create --sort=name --owner=0 --group=0 --directory data . | xz -9e > "$output_directory/data.tar.xz"

start_cluster
for engine in sqlite postgres; do
  "$script_directory/read.sh" $engine data > "$output_directory/expected-$engine.txt"
done
stop_cluster
