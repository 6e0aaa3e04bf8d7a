#!/usr/bin/env bash
# Usage: run.sh [SIMULATOR_OPTION...]
# Applies each patch in this directory to a copy of HEAD, and fails unless the simulator detects the
# bug in seeds that pass without it.
set -euo pipefail
cd "$(dirname "$0")/../../.."

seed_count=100
export CARGO_TARGET_DIR="$PWD/target/planted-bugs"
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
git archive HEAD | tar -x -m -C "$source_directory"
cd "$source_directory"

run_seeds() {
  "$CARGO_TARGET_DIR/debug/pagefork-simulator" faults 0 --count "$seed_count" "$@" >seeds.log 2>&1
}

cargo build --quiet -p pagefork-simulator
run_seeds "$@" || { cat seeds.log; exit 1; }
exit_status=0
for patch_path in crates/simulator/planted-bugs/*.patch; do
  git apply "$patch_path"
  cargo build --quiet -p pagefork-simulator
  if run_seeds "$@"; then exit_status=1; fi
  echo "$(basename "$patch_path" .patch): $(tail -n 1 seeds.log)"
  git apply --reverse "$patch_path"
done
exit "$exit_status"
