#!/usr/bin/env bash
# Runs machine.sh and summarize.py on this machine, with a loopback address for each node and generator.
# The summary's shares of time and its limit then describe this machine, not the nodes.
#
# Usage: rehearse.sh BINARY LOG_NODES STORAGE_NODES QUERY_NODES GENERATORS --rate RATE [BENCHMARK_FLAG...]
set -euo pipefail

script_directory=$(dirname "$0")
binary=$1
declare -A machine_counts=([controller]=3 [log]=$2 [storage]=$3 [query]=$4 [generator]=$5)
shift 5
directory=$(mktemp -d)

# Usage: run_on_hosts ROLE_PATTERN COMMAND [FLAG...]
run_on_hosts() {
  awk -v pattern="$1" '$2 ~ pattern { print $1 }' "$directory/inventory" |
    xargs -P0 -I{} "$script_directory/machine.sh" "$2" "$binary" "$directory/inventory" {} \
      "$directory/join-secret" "$directory/data/{}" "$directory/output/{}" "${@:3}"
}

subnet_index=0
for role in "${!machine_counts[@]}"; do
  subnet_index=$((subnet_index + 1))
  for index in $(seq "${machine_counts[$role]}"); do
    echo "127.1.$subnet_index.$index $role zone-$((index % 3))"
  done
done >"$directory/inventory"
"$binary" cluster init --output-dir "$directory" >/dev/null

trap 'run_on_hosts . stop || true; rm -rf "$directory"' EXIT
run_on_hosts controller start --partitions per-replica-set
run_on_hosts 'log|storage|query|generator' start
run_on_hosts generator generate "$@"
"$script_directory/summarize.py" "$binary" "$directory"/output/*
