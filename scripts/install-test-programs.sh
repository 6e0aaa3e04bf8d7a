#!/usr/bin/env bash
# Installs the programs that `cargo xtask test all` and the linters need. Needs root on Debian 12,
# Node.js with npm, and micromamba.
set -euo pipefail
cd "$(dirname "$0")/.."

# The PostgreSQL tests need both major versions, and must not be skipped. 15 is upgraded, because only
# the current package's regression suite can be downloaded.
apt-get update -qq
DEBIAN_FRONTEND=noninteractive apt-get install -y -qq postgresql-15 binutils bzip2 curl jq shellcheck strace \
  chromium g++ make python3 ruby-activerecord ruby-bundler ruby-pg ruby-railties ruby-sqlite3 sqlite3 \
  postgresql-15-postgis-3
DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends prometheus
if [[ ! -x /opt/postgresql-18/bin/postgres ]]; then
  micromamba create -y -q -p /opt/postgresql-18 -c conda-forge postgresql=18
fi
if [[ ! -f /opt/postgresql-18/share/extension/vector.control ]]; then
  micromamba install -y -q -p /opt/postgresql-18 -c conda-forge postgresql=18 pgvector
fi

# The S3-compatible server of the backup tests.
if [[ ! -x /opt/seaweedfs/bin/weed ]]; then
  micromamba create -y -q -p /opt/seaweedfs -c conda-forge seaweedfs
fi

if [[ ! -x /opt/cargo-audit/bin/cargo-audit ]]; then
  micromamba create -y -q -p /opt/cargo-audit -c conda-forge 'cargo-deny=0.19' 'cargo-audit=0.22'
fi

# It has the schemas of Kubernetes in its package.
python3 -m venv /opt/kubernetes-validate
/opt/kubernetes-validate/bin/pip install --quiet kubernetes-validate==1.37.0

tests/known_issues/install.sh
