#!/usr/bin/env bash
# Builds target/dist/pagefork with profile-guided and link-time optimization, and prints its path.
# It builds an instrumented binary, runs benchmarks on it, and builds again with their profile.
#
# Needs GCC 11 or later, and the llvm-profdata of rustc's LLVM version: run
# `rustup component add llvm-tools`, or put the program's path in LLVM_PROFDATA.
set -euo pipefail

# Cargo finds .cargo/config.toml through the working directory, not through --manifest-path.
cd "$(dirname "$0")/.."
host=$(rustc --print host-tuple)
llvm_profdata=${LLVM_PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata}
build_directory=$PWD/target/profile-guided
profile_directory=$build_directory/profiles
output_path=$PWD/target/dist/pagefork

exit_with_error() {
  echo "error: $1" >&2
  exit 1
}

# Usage: build_binary STAGE RUSTC_FLAG C_FLAGS [FLAG_OF_THE_FINAL_RUSTC_CALL...]
# With --target, the flags do not apply to build scripts and procedural macros.
build_binary() {
  CC=$PWD/scripts/profile-guided-cc.sh PAGEFORK_PROFILE_CFLAGS=$3 \
    PAGEFORK_PROFILE_DIRECTORY=$profile_directory \
    cargo rustc --profile dist --locked --package pagefork --bin pagefork --target "$host" \
    --target-dir "$build_directory/$1" --config "build.rustflags=['$2']" -- "${@:4}"
}

run_training_benchmark() {
  LLVM_PROFILE_FILE=$profile_directory/$1-%p.profraw \
    "$build_directory/instrumented/$host/dist/pagefork" bench "$@" --seed 7 --generator-threads 2 >/dev/null
}

llvm_version=$(rustc --version --verbose | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
[[ $("$llvm_profdata" --version) == *"LLVM version $llvm_version."* ]] ||
  exit_with_error "$llvm_profdata is not of LLVM $llvm_version: run 'rustup component add llvm-tools', or set LLVM_PROFDATA"
[[ -z ${RUSTFLAGS+set}${CARGO_ENCODED_RUSTFLAGS+set} ]] ||
  exit_with_error "RUSTFLAGS would replace this script's flags: put yours in .cargo/config.toml"

# Cargo does not rebuild C code after its profile changes.
rm -rf "$profile_directory" "$build_directory/optimized"
mkdir -p "$profile_directory"
# Symbol names depend on the Cargo profile, so both builds use the same. Thin LTO only saves time.
build_binary instrumented -Cprofile-generate -fprofile-generate -Clto=thin -Clink-arg=-lgcov

run_training_benchmark branch-jobs --rate 100 --warm-up 5 --duration 60 --retention-seconds 10 \
  --lifetime-scale 0.3 --tenants 40 --tables 50 --data-megabytes 300
# One for each of the 11 nodes, and one for the load generator.
profile_count=$(find "$profile_directory" -name '*.profraw' -size +0 | wc -l)
((profile_count >= 12)) || exit_with_error "only $profile_count of 12 processes wrote a profile"
run_training_benchmark sql --data-megabytes 100 --requests 500
run_training_benchmark transfer --data-megabytes 50

"$llvm_profdata" merge --output "$profile_directory/rust.profdata" "$profile_directory"/*.profraw
rm "$profile_directory"/*.profraw

# Threads update GCC's counters without synchronization, and the training omits features such as FTS.
build_binary optimized "-Cprofile-use=$profile_directory/rust.profdata" \
  "-fprofile-use -fprofile-correction -fprofile-partial-training"
install -D "$build_directory/optimized/$host/dist/pagefork" "$output_path"
echo "$output_path"
