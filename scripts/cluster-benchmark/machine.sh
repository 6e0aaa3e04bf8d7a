#!/usr/bin/env bash
# Runs one machine's part of the branch job on many machines. Start it on each with any remote execution tool.
#
# Usage: machine.sh COMMAND BINARY INVENTORY HOST SECRET_FILE DATA_DIRECTORY OUTPUT_DIRECTORY [FLAG...]
#   check          Loads every core, and fails if the hypervisor withholds over MAX_STOLEN_PERCENT (15) of the time.
#                  Replace such a machine before the run.
#   start          Starts the machine's node, and samplers of its load and space. All run in the background.
#   restart        Waits until the node is safe to stop, stops it with SIGTERM, and starts it again.
#   stop           Kills what `start` has started.
# On a generator:
#   generate       Waits for the cluster, and runs its shard of `bench branch-jobs` with the FLAGs.
#   production     Waits for the cluster, and runs `bench production` with the FLAGs.
#   wait-for-peak  Returns when that run has loaded its tenants and its peak begins. Fails if the run ends first.
#   verify         Compares the replicas of every segment.
#
# Each line of INVENTORY is "HOST ROLE FAILURE_DOMAIN [NODE_FLAG...]", and ROLE is controller, log, storage, query or
# generator. The first three controllers found the cluster. SECRET_FILE is the join secret from `pagefork cluster init`.
# Clients use no TLS, so use a private network. Afterwards, give all output directories to summarize.py.
set -euo pipefail

readonly RPC_PORT=7710 HTTP_PORT=7700 SAMPLE_INTERVAL_SECONDS=2 SPACE_INTERVAL_SECONDS=10 CHECK_SECONDS=10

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
# stolen and idle; the ticks of the node's process; and the bytes and packets that each network interface has received
# and sent.
sample_load() {
  while sleep "$SAMPLE_INTERVAL_SECONDS"; do
    { cat /proc/stat /proc/net/dev "/proc/$(cat "$output_directory/node.pid" || echo none)/stat" || true; } |
      awk -v time="$EPOCHREALTIME" '
        $1 == "cpu" { ticks = sprintf("%.0f %.0f %.0f %.0f %.0f", $2 + $3 + $4, $7 + $8, $6, $9, $5) }
        $2 ~ /^\(/ { process = $14 + $15 }
        sub(/:/, " ") && $1 != "lo" { network = network " " $2 " " $3 " " $10 " " $11 }
        END { printf "%s %s %.0f %s\n", time, ticks, process, network }
      '
  done
}

# Each line has the time, the used and the free kilobytes of the data directory's file system, and the machine's
# available kilobytes of memory.
sample_space() {
  while true; do
    echo "$EPOCHSECONDS $(df -k --output=used,avail "$data_directory" | tail -1)" \
      "$(awk '/MemAvailable/ { print $2 }' /proc/meminfo)"
    sleep "$SPACE_INTERVAL_SECONDS"
  done
}

# The load sleeps between short bursts, as a node does. A hypervisor delays such wake-ups more than a busy loop.
check_stolen_time() {
  local first_ticks
  first_ticks=$(head -1 /proc/stat)
  # shellcheck disable=SC2016 # The program is Perl's.
  seq "$(nproc)" | xargs -P0 -I{} timeout "$CHECK_SECONDS" \
    perl -e 'while (1) { $count++ for 1 .. 20000; select undef, undef, undef, 0.001 }' || true
  { echo "$first_ticks" && head -1 /proc/stat; } | awk -v limit="${MAX_STOLEN_PERCENT:-15}" '
    { total = $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9 - total; stolen = $9 - stolen }
    END { printf "%.0f%% stolen\n", 100 * stolen / total; exit 100 * stolen > limit * total }
  '
}

start_node() {
  local flags listen_host=0.0.0.0
  read -ra flags <<<"$node_flags"
  [[ $host != 127.* ]] || listen_host=$host
  if [[ $role == query ]]; then
    flags+=(--http-listen "$listen_host:$HTTP_PORT" --public-url "http://$host:$HTTP_PORT" --allow-plaintext)
  fi
  "$binary" node --role "$role" --listen "$listen_host:$RPC_PORT" --advertise "$host:$RPC_PORT" --join "$controllers" \
    --failure-domain "$failure_domain" --data-dir "$data_directory" --secret-file "$secret_file" "${flags[@]}" \
    >>"$output_directory/node.log" 2>&1 </dev/null &
  echo "$!" >"$output_directory/node.pid"
}

# Usage: run_as_admin ARGUMENT...
# Runs the binary with the admin token, against the first query node in another failure domain if there is one.
run_as_admin() {
  local query_host
  query_host=$(awk -v domain="$failure_domain" '$2 == "query" { print ($3 == domain), $1 }' "$inventory" |
    sort -sk1,1 | awk 'NR == 1 { print $2 }')
  PAGEFORK_URL=http://$query_host:$HTTP_PORT \
    PAGEFORK_TOKEN=$("$binary" key recover --secret-file "$secret_file" --join "$controllers") "$binary" "$@"
}

restart_node() {
  local node_pid
  node_pid=$(cat "$output_directory/node.pid")
  run_as_admin cluster status --wait --safe-to-stop "$host:$RPC_PORT" >/dev/null
  echo "$EPOCHREALTIME" >"$output_directory/restart.txt"
  kill -TERM "$node_pid"
  tail --pid="$node_pid" --sleep-interval=0.05 --follow /dev/null
  start_node
}

# Usage: run_benchmark NAME FLAG...
run_benchmark() {
  run_as_admin cluster status --wait=balanced \
    --min-nodes "$(awk 'NF && $2 != "generator"' "$inventory" | wc -l)" >"$output_directory/status.txt"
  run_as_admin bench "$1" --url "$(list_hosts query "http://%s:$HTTP_PORT" | paste -sd,)" "${@:2}"
}

read -r _ role failure_domain node_flags < <(awk -v host="$host" '$1 == host' "$inventory") || {
  echo "error: host $host is not in $inventory" >&2
  exit 2
}
controllers=$(list_hosts controller "%s:$RPC_PORT" | sed -n 1,3p | paste -sd,)
mkdir -p "$output_directory"
ulimit -n "$(ulimit -Hn)"

case $command in
  check) check_stolen_time | sed "s/^/$host: /" ;;
  start)
    (($# == 0)) || { echo "error: start takes no FLAG; put the node's flags into its line of INVENTORY" >&2 && exit 2; }
    echo "$host $role $(nproc)" >"$output_directory/machine.txt"
    mkdir -p "$data_directory"
    [[ $role == generator ]] || start_node
    sample_load >"$output_directory/load.txt" 2>/dev/null </dev/null &
    echo "$!" >"$output_directory/samplers.pid"
    sample_space >"$output_directory/space.txt" 2>/dev/null </dev/null &
    echo "$!" >>"$output_directory/samplers.pid"
    ;;
  restart) restart_node ;;
  stop)
    for pid_file in "$output_directory"/{node,samplers}.pid; do
      [[ -e $pid_file ]] || continue
      xargs kill -KILL <"$pid_file" || true
      rm "$pid_file"
    done
    ;;
  generate)
    shard_index=$(list_hosts generator | awk -v host="$host" '$1 == host { print NR - 1 }')
    run_benchmark branch-jobs --follow-urls --shard "$shard_index/$(list_hosts generator | wc -l)" "$@" \
      >"$output_directory/shard.json"
    ;;
  production)
    trap 'echo "The run has ended" >>"$output_directory/production.log"' EXIT
    run_benchmark production --keep-data "$@" >"$output_directory/production.json" 2>"$output_directory/production.log"
    ;;
  wait-for-peak)
    until grep -sqE '^The (peak begins|run has ended)' "$output_directory/production.log"; do sleep 1; done
    grep -q '^The peak begins' "$output_directory/production.log"
    ;;
  verify)
    # A lost query node may be the first.
    failure_domain=$(awk '$2 == "query" { print $3; exit }' "$inventory")
    run_as_admin cluster verify | tee "$output_directory/verify.txt"
    ;;
  *)
    echo "error: COMMAND is $command; run $0 without arguments for the commands" >&2
    exit 2
    ;;
esac
