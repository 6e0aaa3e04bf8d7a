#!/usr/bin/env bash
# Builds pagefork-VERSION-linux-ARCH.tar.gz and its SHA-256 file, and prints the archive's path.
#
# Usage: scripts/build-release.sh [OUTPUT_DIRECTORY]      (default: target/dist)
# PAGEFORK_BINARY and PAGEFORK_EXTENSION name a binary and a SQLite extension to package instead of
# building them. See scripts/build-optimized.sh for what building the binary needs.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath --canonicalize-missing "${1:-$repository/target/dist}")
binary=${PAGEFORK_BINARY:-}
extension=${PAGEFORK_EXTENSION:-$repository/target/release/libpagefork.so}
if [[ -z $binary ]]; then
  binary=$("$repository/scripts/build-optimized.sh")
fi
if [[ -z ${PAGEFORK_EXTENSION:-} ]]; then
  # Cargo finds .cargo/config.toml through the working directory, not through --manifest-path.
  (cd "$repository" && cargo build --release --locked --package pagefork-sqlite-extension --target-dir target)
fi

version=$("$binary" --version | cut -d ' ' -f 2)
name=pagefork-$version-linux-$(uname -m)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/$name

install -D --strip "$binary" "$root/bin/pagefork"
install -D --strip --mode=644 "$extension" "$root/lib/libpagefork.so"
"$repository/scripts/build-sqlite-library.sh" "$root/lib"
mkdir -p "$root/completions" "$output_directory"
"$binary" completions bash >"$root/completions/pagefork.bash"
"$binary" completions zsh >"$root/completions/_pagefork"
"$binary" completions fish >"$root/completions/pagefork.fish"
tar -C "$repository" --create --exclude=node_modules --exclude=__pycache__ --exclude='.*_cache' \
  --exclude=.venv README.md docs examples .github/actions | tar -C "$root" --extract

tar -C "$staging_directory" --create --gzip --sort=name --owner=0 --group=0 --numeric-owner \
  --file "$output_directory/$name.tar.gz" "$name"
(cd "$output_directory" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"
