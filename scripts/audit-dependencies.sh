#!/usr/bin/env bash
# Fails if a Rust dependency is yanked, or violates deny.toml. Needs cargo-deny and cargo-audit.
#
# Usage: scripts/audit-dependencies.sh [ADVISORY_DIRECTORY]
# ADVISORY_DIRECTORY is a checkout of https://github.com/rustsec/advisory-db. With it, a vulnerable or
# unsound dependency fails too. Without it, the script needs only the crate registry.
set -euo pipefail

if (($# > 0)); then
  advisory_directory=$(realpath "$1")
else
  echo "No ADVISORY_DIRECTORY is given, so security advisories are not checked." >&2
  advisory_directory=$(mktemp -d)
  trap 'rm -r "$advisory_directory"' EXIT
  mkdir "$advisory_directory"/{crates,rust}
fi
cd "$(dirname "$0")/.."

# cargo-audit reads the yanked versions from Cargo's cache of the index, and skips a crate that is not in it.
cargo fetch --locked --quiet
cargo deny --locked check bans licenses sources
cargo audit --no-fetch --db "$advisory_directory" --deny yanked --deny unsound
