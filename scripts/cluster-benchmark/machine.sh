#!/usr/bin/env bash
# Runs one machine's part of the branch job on many machines. Start it on each with any remote execution tool.
#
# Usage: machine.sh COMMAND BINARY INVENTORY HOST SECRET_FILE DATA_DIRECTORY OUTPUT_DIRECTORY [FLAG...]
#   start     Starts the machine's node, with the FLAGs, and a sampler of its load. Both run in the background.
#   generate  On a generator: waits for the cluster, and runs its shard of `bench branch-jobs` with the FLAGs.
#   stop      Kills what `start` has started.
#
# Each line of INVENTORY is "HOST ROLE FAILURE_DOMAIN", and ROLE is controller, log, storage, query or generator.
# SECRET_FILE is the join secret from `pagefork cluster init`. Clients use no TLS, so use a private network.
# Afterwards, give all output directories to summarize.py.
set -euo pipefail

readonly RPC_PORT=7710 HTTP_PORT=7700 SAMPLE_INTERVAL_SECONDS=2

if (($# < 7)); then
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
fi
command=$1 binary=$2 inventory=$3 host=$4 secret_file=$5 data_directory=$6 output_directory=$7
shift 7

# Usage: list_hosts ROLE [FORMAT]
list_hosts() {
  awk -v role="$1" -v format="${2:-%s}\n" '$2 == role { printf format, $1 }' "$inventory"
}

# Each line has the time; the machine's CPU ticks in programs, in interrupts, idle with a pending disk request,
# stolen and idle; the ticks of process $1; and the bytes and packets that each network interface has received and sent.
sample_load() {
  while sleep "$SAMPLE_INTERVAL_SECONDS"; do
    awk -v time="$EPOCHREALTIME" '
      $1 == "cpu" { ticks = sprintf("%.0f %.0f %.0f %.0f %.0f", $2 + $3 + $4, $7 + $8, $6, $9, $5) }
      FILENAME ~ /[0-9]/ { process = $14 + $15 }
      FILENAME ~ /dev$/ && sub(/:/, " ") && $1 != "lo" { network = network " " $2 " " $3 " " $10 " " $11 }
      END { printf "%s %s %.0f %s\n", time, ticks, process, network }
    ' /proc/stat /proc/net/dev ${1:+"/proc/$1/stat"}
  done
}

start_node() {
  local flags=() listen_host=0.0.0.0
  [[ $host != 127.* ]] || listen_host=$host
  if [[ $role == query ]]; then
    flags=(--http-listen "$listen_host:$HTTP_PORT" --public-url "http://$host:$HTTP_PORT" --allow-plaintext)
  fi
  exec "$binary" node --role "$role" --listen "$listen_host:$RPC_PORT" --advertise "$host:$RPC_PORT" --join "$controllers" \
    --failure-domain "$failure_domain" --data-dir "$data_directory" --secret-file "$secret_file" "${flags[@]}" "$@"
}

generate_load() {
  local urls shard_index
  urls=$(list_hosts query "http://%s:$HTTP_PORT" | paste -sd,)
  shard_index=$(list_hosts generator | awk -v host="$host" '$1 == host { print NR - 1 }')
  PAGEFORK_TOKEN=$("$binary" key recover --secret-file "$secret_file" --join "$controllers")
  export PAGEFORK_TOKEN
  PAGEFORK_URL=${urls%%,*} "$binary" cluster status --wait=balanced \
    --min-nodes "$(awk 'NF && $2 != "generator"' "$inventory" | wc -l)" >"$output_directory/status.txt"
  "$binary" bench branch-jobs --url "$urls" --follow-urls --shard "$shard_index/$(list_hosts generator | wc -l)" "$@" \
    >"$output_directory/shard.json"
}

read -r role failure_domain < <(awk -v host="$host" '$1 == host { print $2, $3 }' "$inventory") || {
  echo "error: host $host is not in $inventory" >&2
  exit 2
}
controllers=$(list_hosts controller "%s:$RPC_PORT" | paste -sd,)
mkdir -p "$output_directory"
ulimit -n "$(ulimit -Hn)"

case $command in
  start)
    echo "$host $role $(nproc)" >"$output_directory/machine.txt"
    node_pid=
    if [[ $role != generator ]]; then
      start_node "$@" >>"$output_directory/node.log" 2>&1 &
      node_pid=$!
    fi
    sample_load "$node_pid" >"$output_directory/load.txt" 2>/dev/null &
    echo "$node_pid $!" >"$output_directory/pids"
    ;;
  generate) generate_load "$@" ;;
  stop)
    xargs kill -KILL <"$output_directory/pids" || true
    rm "$output_directory/pids"
    ;;
  *)
    echo "error: COMMAND is $command, expected start, generate or stop" >&2
    exit 2
    ;;
esac
