#!/usr/bin/env bash
# Runs `bench production` on the machines of INVENTORY. During the peak it restarts every node in turn, and then kills
# those in the failure domain of the first query node. Last, it verifies the replicas. It starts nothing if a machine
# fails the `check` of machine.sh.
#
# Usage: production.sh REMOTE_SHELL BINARY INVENTORY SECRET_FILE DATA_DIRECTORY OUTPUT_DIRECTORY [BENCHMARK_FLAG...]
#
# `REMOTE_SHELL HOST COMMAND...` must run the command on that host, as `ssh` does. This directory and the three files
# must have the same absolute paths on every machine. machine.sh describes INVENTORY, which needs one generator and at least four
# failure domains. Each machine uses the subdirectory with its name; collect those of OUTPUT_DIRECTORY for summarize.py.
# The faults begin RESTART_DELAY_SECONDS (120) and LOSS_DELAY_SECONDS (600) after the start of the peak.
set -euo pipefail

if (($# < 6)); then
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
fi
script_directory=$(realpath "$(dirname "$0")")
remote_shell=$1 binary=$2 inventory=$3 secret_file=$4 data_directory=$5 output_directory=$6
shift 6

# Usage: run_on_hosts AWK_CONDITION PROCESS_COUNT COMMAND [FLAG...]
run_on_hosts() {
  awk "NF && ($1) { print \$1 }" "$inventory" |
    xargs -P"$2" -I{} "$remote_shell" {} "$script_directory/machine.sh" "$3" "$binary" "$inventory" {} "$secret_file" \
      "$data_directory/{}" "$output_directory/{}" "${@:4}"
}

# Usage: sleep_until SECONDS_SINCE_THE_PEAK
sleep_until() {
  sleep "$(($1 > SECONDS ? $1 - SECONDS : 0))"
}

# shellcheck disable=SC2016 # The conditions are awk's.
readonly GENERATOR='$2 == "generator"' NODES='$2 != "generator"'
lost_domain=$(awk '$2 == "query" { print $3; exit }' "$inventory")

run_on_hosts 1 0 check
trap 'run_on_hosts 1 0 stop' EXIT
run_on_hosts 1 0 start
run_on_hosts "$GENERATOR" 1 production "$@" &
run_on_hosts "$GENERATOR" 1 wait-for-peak
SECONDS=0
sleep_until "${RESTART_DELAY_SECONDS:-120}"
run_on_hosts "$NODES" 1 restart
echo "The rolling restart ended $SECONDS s after the start of the peak" >&2
sleep_until "${LOSS_DELAY_SECONDS:-600}"
run_on_hosts "$NODES && \$3 == \"$lost_domain\"" 0 stop
wait "$!"
run_on_hosts "$GENERATOR" 1 verify
