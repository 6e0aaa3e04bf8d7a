#!/bin/sh
# Installs the pinned packages into node_modules/ and .venv/, unless they are up to date.
set -eu
cd "$(dirname "$0")"

# Tests call this script concurrently.
exec 9<install.sh
flock 9

if ! cmp -s package-lock.json node_modules/.installed-package-lock.json; then
  npm ci
  # Compiled against the installed headers, and without optimization, which would take minutes.
  CFLAGS=-O0 CXXFLAGS=-O0 JOBS=max npm_config_nodedir=$(node -p 'path.join(process.execPath, "../..")') \
    npm run --prefix node_modules/better-sqlite3 build-release
  cp package-lock.json node_modules/.installed-package-lock.json
fi
if ! cmp -s requirements.txt .venv/installed-requirements.txt; then
  python3 -m venv --clear .venv
  .venv/bin/pip install --quiet --requirement requirements.txt
  cp requirements.txt .venv/installed-requirements.txt
fi
