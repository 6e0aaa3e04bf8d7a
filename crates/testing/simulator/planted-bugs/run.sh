#!/usr/bin/env bash
# Usage: run.sh [SIMULATOR_OPTION...]
# Applies each patch in this directory to a copy of HEAD, and fails unless the simulator detects the
# bug in a seed that passes without it. A patch whose first line is "Mode: MODE" runs in that mode, and
# the others in mode "faults".
set -euo pipefail
cd "$(dirname "$0")/../../../.."

max_seed_count=240
batch_size=8
export CARGO_TARGET_DIR="$PWD/target/planted-bugs"
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
git archive HEAD | tar -x -m -C "$source_directory"
cd "$source_directory"

simulator="$CARGO_TARGET_DIR/debug/pagefork-simulator"

# Prints the first seed to fail in the first batch that has one.
find_failing_seed() {
  for ((first_seed = 0; first_seed < max_seed_count; first_seed += batch_size)); do
    if ! "$simulator" "$mode" "$first_seed" --count "$batch_size" "$@" >seeds.log 2>&1; then
      awk '/^seed [0-9]+ failed/ { print $2; exit }' seeds.log
      return
    fi
  done
}

cargo build --quiet -p pagefork-simulator
cp "$simulator" unpatched-simulator
exit_status=0
for patch_path in crates/testing/simulator/planted-bugs/*.patch; do
  mode=$(awk 'NR == 1 { print ($1 == "Mode:" ? $2 : "faults") }' "$patch_path")
  git apply "$patch_path"
  cargo build --quiet -p pagefork-simulator
  seed=$(find_failing_seed "$@")
  if [ -n "$seed" ] && ./unpatched-simulator "$mode" "$seed" >/dev/null 2>&1; then
    echo "$(basename "$patch_path"): $(grep "^seed $seed failed" seeds.log | cut -c 1-200)"
  else
    echo "$(basename "$patch_path"): NOT DETECTED${seed:+; seed $seed also fails without the patch}"
    exit_status=1
  fi
  git apply --reverse "$patch_path"
done
exit "$exit_status"
