#!/bin/sh
# Lints the client programs and checks their formatting.
set -eu
cd "$(dirname "$0")"
./install.sh
node_modules/.bin/biome ci --error-on-warnings
.venv/bin/ruff check --no-cache
.venv/bin/ruff format --check --no-cache
