#!/usr/bin/env bash
# Runs the other scripts on this machine, with a loopback address for each node and generator.
# The summary's shares of time and its limit then describe this machine, not the nodes.
#
# Usage: rehearse.sh BINARY LOG_NODES STORAGE_NODES QUERY_NODES GENERATORS --rate RATE [BENCHMARK_FLAG...]
#        rehearse.sh BINARY LOG_NODES STORAGE_NODES QUERY_NODES 1 production --scale FACTOR [BENCHMARK_FLAG...]
# The second form runs production.sh, and needs at least four log and storage nodes and two query nodes.
# With OUTPUT_DIRECTORY in the environment, the nodes' logs and the reports stay there.
set -euo pipefail

script_directory=$(dirname "$0")
binary=$(realpath "$1")
declare -A machine_counts=([controller]=4 [log]=$2 [storage]=$3 [query]=$4 [generator]=$5)
declare -A node_flags=([controller]="--partitions per-replica-set --replacement-timeout-seconds 30")
shift 5
directory=$(mktemp -d)
output_directory=${OUTPUT_DIRECTORY:-$directory/output}

# Usage: run_on_hosts ROLE_PATTERN COMMAND [FLAG...]
run_on_hosts() {
  awk -v pattern="$1" '$2 ~ pattern { print $1 }' "$directory/inventory" |
    xargs -P0 -I{} "$script_directory/machine.sh" "$2" "$binary" "$directory/inventory" {} \
      "$directory/join-secret" "$directory/data/{}" "$output_directory/{}" "${@:3}"
}

# Two rehearsals on one machine need different addresses.
network=127.$((1 + $$ % 254)) subnet_index=0
for role in "${!machine_counts[@]}"; do
  subnet_index=$((subnet_index + 1))
  for index in $(seq "${machine_counts[$role]}"); do
    echo "$network.$subnet_index.$index $role zone-$((index % 4)) ${node_flags[$role]:-}"
  done
done >"$directory/inventory"
"$binary" cluster init --output-dir "$directory" >/dev/null

trap 'run_on_hosts . stop || true; rm -rf "$directory"' EXIT
if [[ $1 == production ]]; then
  # shellcheck disable=SC2016 # It is the text of a script.
  printf '#!/bin/sh\nshift\nexec "$@"\n' >"$directory/local-shell"
  chmod +x "$directory/local-shell"
  MAX_STOLEN_PERCENT=100 "$script_directory/production.sh" "$directory/local-shell" "$binary" \
    "$directory/inventory" "$directory/join-secret" "$directory/data" "$output_directory" "${@:2}"
else
  run_on_hosts . start
  run_on_hosts generator generate "$@"
fi
"$script_directory/summarize.py" "$binary" "$output_directory"/*
