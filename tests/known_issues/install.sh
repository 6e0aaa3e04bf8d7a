#!/usr/bin/env bash
# Installs what the scripts of the known issues need, besides the programs of the other tests.
# Needs root on Debian 12, micromamba and the repository's history.
set -euo pipefail
cd "$(dirname "$0")"
readonly INSTALL_DIRECTORY=/opt/pagefork-known-issues

DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends \
  e2fsprogs iproute2 nftables openssl strace
../clients/install.sh
python3 -m venv $INSTALL_DIRECTORY/venv
$INSTALL_DIRECTORY/venv/bin/pip install --quiet --requirement requirements.txt
if [[ ! -d $INSTALL_DIRECTORY/glibc/x86_64-conda-linux-gnu ]]; then
  micromamba create -y -q -p $INSTALL_DIRECTORY/glibc -c conda-forge sysroot_linux-64=2.39
fi
if [[ ! -x $INSTALL_DIRECTORY/1f8eafa/bin/pagefork ]]; then
  source_directory=$(mktemp -d)
  trap 'rm -rf "$source_directory"' EXIT
  git -C ../.. archive 1f8eafa | tar -x -C "$source_directory"
  cargo install --quiet --locked --path "$source_directory/crates/cli" --bin pagefork --root $INSTALL_DIRECTORY/1f8eafa
fi
