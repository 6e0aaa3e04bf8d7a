#!/usr/bin/env bash
# Builds the query nodes' version of SQLite as libsqlite3.so.0, which replaces the system's library.
#
# Usage: scripts/build-sqlite-library.sh OUTPUT_DIRECTORY      (CC and CFLAGS apply)
set -euo pipefail

mkdir -p "$1"
manifest_path=$(cargo metadata --locked --format-version 1 --filter-platform "$(rustc --print host-tuple)" \
  --manifest-path "$(dirname "$0")/../Cargo.toml" | grep --only-matching '/[^"]*/libsqlite3-sys[^"/]*/Cargo\.toml')
# The query nodes' modules, and the interfaces that programs expect of a distribution's library.
features=(FTS3 FTS3_PARENTHESIS FTS5 RTREE MATH_FUNCTIONS STAT4 DBSTAT_VTAB
  COLUMN_METADATA PREUPDATE_HOOK SESSION UNLOCK_NOTIFY)
read -ra flags <<<"${CFLAGS:--O2}"
"${CC:-cc}" "${flags[@]}" -s -shared -fPIC -Wl,-soname,libsqlite3.so.0 "${features[@]/#/-DSQLITE_ENABLE_}" \
  -DSQLITE_SOUNDEX -DSQLITE_USE_URI -DSQLITE_MAX_VARIABLE_NUMBER=250000 -DHAVE_LOCALTIME_R \
  "$(dirname "$manifest_path")/sqlite3/sqlite3.c" -o "$1/libsqlite3.so.0" -lm -ldl -lpthread
