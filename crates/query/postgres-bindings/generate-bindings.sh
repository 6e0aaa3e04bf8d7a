#!/usr/bin/env bash
# Usage: generate-bindings.sh PG_CONFIG...
# Writes src/bindings/postgresNN.rs from the server headers of each installation.
# Needs libclang, the headers of GSSAPI and OpenSSL, and `cargo install bindgen-cli`.
set -euo pipefail
cd "$(dirname "$0")"

headers=(
  postgres access/htup_details access/relation access/transam access/xact access/xlog
  access/xlog_internal access/xloginsert catalog/catalog catalog/namespace catalog/objectaccess
  catalog/objectaddress catalog/pg_class catalog/pg_database catalog/pg_enum catalog/pg_proc
  catalog/pg_tablespace catalog/pg_type catalog/storage commands/dbcommands_xlog commands/sequence
  commands/tablecmds commands/trigger executor/executor libpq/be-fsstubs libpq/libpq mb/pg_wchar
  miscadmin parser/analyze postmaster/bgwriter storage/bufmgr storage/ipc storage/large_object
  storage/md storage/procsignal tcop/pquery tcop/utility utils/fmgroids utils/fmgrprotos utils/guc
  utils/lsyscache utils/memutils utils/plancache utils/relfilenodemap utils/relfilenumbermap
  utils/timestamp catalog/catversion catalog/pg_control postmaster/postmaster storage/pg_shmem
  commands/extension commands/policy commands/prepare commands/user
  access/genam access/sysattr catalog/pg_authid executor/spi libpq/crypt storage/lmgr utils/acl
  utils/builtins catalog/pg_namespace catalog/pg_statistic utils/selfuncs utils/syscache
  access/brin_xlog access/heapam_xlog access/xlogreader access/xlogutils catalog/storage_xlog
  storage/reinit utils/snapmgr catalog/pg_subscription storage/procarray tcop/tcopprot
  optimizer/planner utils/rel utils/fmgrtab access/heapam utils/relmapper
)
# The library only passes pointers to these, and their fields would add most of the server's types.
opaque_types=(
  _DestReceiver Alias Bitmapset CachedPlan FunctionCallInfoBaseData FromExpr JumbleState
  MemoryContextData OnConflictExpr ParamListInfoData ParseState Plan QueryDesc
  SnapshotData SysScanDescData TableFunc TableSampleClause TupleDescData PlannerInfo VariableStatData
  SMgrRelationData TableAmRoutine IndexAmRoutine FdwRoutine PgStat_TableStatus RuleLock TriggerDesc
  RowSecurityDesc PartitionKeyData PartitionDescData PublicationDesc FormData_pg_index
)

opaque_pattern=$(tr " " "|" <<<"${opaque_types[*]}")

for pg_config in "$@"; do
  include_directory=$("$pg_config" --includedir-server)
  major_version=$("$pg_config" --version | grep -oE '[0-9]+' | head -n 1)
  includes=()
  for header in "${headers[@]}"; do
    if [[ -f $include_directory/$header.h ]]; then includes+=(-include "$header.h"); fi
  done
  bindgen "$include_directory/postgres.h" --output "src/bindings/postgres$major_version.rs" \
    --allowlist-item "$(grep -v '^#' src/bindings/symbols.txt | xargs | tr ' ' '|')" \
    --opaque-type "$opaque_pattern" --allowlist-type "$opaque_pattern" \
    --rust-edition 2024 --rust-target 1.85 --use-core --generate-cstr --merge-extern-blocks \
    --no-doc-comments --no-layout-tests --no-derive-debug --no-prepend-enum-name \
    -- -w "${includes[@]}" -I "$include_directory" -I "$("$pg_config" --includedir)"
  rustfmt --edition 2024 "src/bindings/postgres$major_version.rs"
done
