# shellcheck shell=bash
# Precedes each page's examples. PAGEFORK_URL names a reserved port, and the working directory is empty.
set -euo pipefail
shopt -s inherit_errexit

cluster_pid=
stop_cluster() {
  if [[ -n $cluster_pid ]]; then
    kill "$cluster_pid"
    wait "$cluster_pid"
    cluster_pid=
  fi
}
trap stop_cluster EXIT

# Runs `pagefork up` in the background, in place of the reader's first terminal.
start_cluster() {
  # The cluster also ends if this shell is killed.
  setpriv --pdeathsig TERM pagefork up --listen "${PAGEFORK_URL#http://}" "$@" &
  cluster_pid=$!
  until [[ -e pagefork-data/cluster.json ]]; do
    kill -0 "$cluster_pid"
    sleep 0.05
  done
}

# By default, curl exits with 0 after an HTTP error.
curl() {
  if [[ $* == *--fail* ]]; then command curl "$@"; else command curl --fail-with-body "$@"; fi
}

# Usage: assert_result Output|Error EXPECTED_TEXT COMMAND
assert_result() {
  local output result=Output
  output=$(eval "$3" 2>&1) || result=Error
  if [[ $result != "$1" || $output != *"$2"* ]]; then
    echo "expected $1: $2; got $result: $output" >&2
    return 1
  fi
}

# The files that the examples name.
cp -r "$REPOSITORY_PATH/examples" .
mkdir lib
ln -s "$EXTENSION_PATH" lib/libpagefork.so
printf '#!/bin/sh\nexec psql "%s" -c "TABLE orders"\n' "\$DATABASE_URL" >manage.py
chmod +x manage.py
