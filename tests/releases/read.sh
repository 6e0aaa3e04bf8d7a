#!/usr/bin/env bash
# Prints the content that generate.sh stored: read.sh sqlite|postgres DATA_DIRECTORY
#
# A cluster serves DATA_DIRECTORY at PAGEFORK_URL, and PAGEFORK_TOKEN is its admin token.
set -euo pipefail
shopt -s inherit_errexit
export LC_ALL=C
data_directory=$2

pagefork() { "$PAGEFORK_BINARY" "$@" --json; }

print_rows() {
  local digest
  digest=$(pagefork sql "$1" "$2" 'SELECT * FROM items ORDER BY id, value' "${@:3}" | jq -c '.[0].rows' | sha256sum)
  echo "rows of $*: ${digest:0:16}"
}

print_branches() {
  local branches branch
  branches=$(pagefork branch list "$1")
  for branch in $(jq -r '.[].name' <<< "$branches"); do print_rows "$1" "$branch"; done
}

print_metadata() {
  pagefork tenant show "$1" | jq -c '{name, id, engine, created_at, retention_seconds, max_branches: .quota.max_branches}'
  pagefork branch list "$1" | jq -c '.[] | {name, timeline_id, parent, fork_lsn, created_at, expires_at, protected}'
}

print_token_access() {
  local path status
  for path in "$data_directory/tokens/$1".*; do
    for route in branches/main branches/owned usage; do
      status=$(curl -sS -o /dev/null -w '%{http_code}' -H "Authorization: Bearer $(<"$path")" "$PAGEFORK_URL/v1/tenants/$1/$route")
      echo "token ${path##*/} on $route: $status"
    done
  done
}

restore_backup() {
  pagefork backup restore "$data_directory/backup" --tenant "$1" --as "$1-copy" > /dev/null
  print_branches "$1-copy"
}

read_sqlite() {
  local tenant backup_id
  pagefork cluster verify | jq -c .problems
  pagefork key list | jq -c '.[] | {id, kind, created_at}'
  pagefork audit --tenant in-snapshot-purged | jq -c '.[] | {time, actor, outcome}'
  pagefork tenant list | jq -c 'map(.name)'
  pagefork tenant list --deleted | jq -c 'map(.name)'
  pagefork sql filler main 'SELECT count(*), sum(value) FROM counters' | jq -c '.[0].rows'
  pagefork sql importing main 'SELECT count(*) FROM sqlite_schema' | jq -c '.[0].rows'
  print_branches restored
  for tenant in in-snapshot in-wal; do
    print_metadata $tenant
    print_token_access $tenant
    print_rows $tenant main --lsn "$(pagefork branch show $tenant past | jq .fork_lsn)"
    pagefork branch undelete $tenant deleted > /dev/null
    pagefork branch undelete $tenant reset --new-name before-reset > /dev/null
    pagefork sql $tenant main "INSERT INTO items (value) VALUES ('after the upgrade')" > /dev/null
    print_branches $tenant
    pagefork tenant undelete $tenant-deleted > /dev/null
    print_branches $tenant-deleted
    restore_backup $tenant
  done
  for backup_id in $(pagefork backup list "$data_directory/backup" | jq -r '.[].id'); do
    pagefork backup verify "$data_directory/backup" "$backup_id" | jq -c '{id, tenant_count, verified_pages}'
  done
  pagefork backup create "$data_directory/backup" --tenant in-wal | jq -c '{tenant_count}'
}

has_tenant() { pagefork tenant list | jq -e --arg name "$1" 'any(.name == $name)' > /dev/null; }

print_unlogged_rows() {
  local branch database
  for branch in main written; do
    for database in postgres second; do
      echo "unlogged rows of $branch in $database:"
      # The sequence continues, and the foreign key finds its row.
      PGPASSWORD=$PAGEFORK_TOKEN psql -XAtq "postgresql://unlogged~$branch@${PAGEFORK_URL#*//}/$database" -c "
        SELECT count(*), md5(string_agg(items::text, '' ORDER BY id)) FROM items;
        INSERT INTO items (value) VALUES ('after the upgrade');
        INSERT INTO details SELECT min(id), '' FROM items;
        SELECT count(*), md5(string_agg(content, '' ORDER BY item_id, content)) FROM details"
    done
  done
}

# print_logins TENANT ROLE...
print_logins() {
  local branch role result
  for branch in main open open-fork protected protected-fork; do
    for role in "${@:2}"; do
      result=$(PGPASSWORD=$role psql -XAt "postgresql://$1~$branch~~$role@${PAGEFORK_URL#*//}/postgres" \
        -c 'SELECT session_user' 2>&1) || [[ $result != *FATAL:*password* ]] || result=refused
      echo "login to $1 $branch as $role: $result"
    done
  done
}

read_postgres() {
  print_metadata postgres
  pagefork sql postgres main "INSERT INTO items VALUES (0, 'after the upgrade')" > /dev/null
  print_branches postgres
  restore_backup postgres
  if has_tenant unlogged; then print_unlogged_rows; fi
  if has_tenant passwords; then
    print_logins passwords set_on_{main,open,protected} set_by_revoked_token
    pagefork backup restore "$data_directory/backup" --tenant passwords --as passwords-copy > /dev/null
    print_logins passwords-copy set_on_{main,open,protected}
  fi
}

"read_$1"
