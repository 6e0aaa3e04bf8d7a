#!/bin/sh
# Lints the client programs and the scripts of the known issues, and checks their formatting.
set -eu
cd "$(dirname "$0")"
./install.sh
node_modules/.bin/biome ci --error-on-warnings
.venv/bin/ruff check --no-cache . ../known_issues
.venv/bin/ruff format --check --no-cache . ../known_issues
.venv/bin/mypy --cache-dir /dev/null --disallow-untyped-defs --ignore-missing-imports psycopg_client.py django_project \
  extension_*.py

scripts=../../scripts/cluster-benchmark
.venv/bin/ruff check --no-cache --config ruff.toml $scripts
.venv/bin/ruff format --check --no-cache --config ruff.toml $scripts
.venv/bin/mypy --cache-dir /dev/null --strict $scripts

suite=../../scripts/benchmark-suite
.venv/bin/ruff check --no-cache --config ruff.toml $suite
.venv/bin/ruff format --check --no-cache --config ruff.toml $suite
.venv/bin/mypy --cache-dir /dev/null --strict --ignore-missing-imports $suite

examples=../../examples
node_modules/.bin/biome check --stdin-file-path=users.test.js --write <$examples/node/users.test.js |
  diff $examples/node/users.test.js -
.venv/bin/ruff check --no-cache --config ruff.toml $examples
.venv/bin/ruff format --check --no-cache --config ruff.toml $examples
.venv/bin/mypy --cache-dir /dev/null --strict --ignore-missing-imports $examples/pytest
