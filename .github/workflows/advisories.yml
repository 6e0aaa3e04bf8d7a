# Checks Cargo.lock against the RustSec advisories. .ci/run checks the rest of the audit, because it reaches only package registries.
name: Advisories

on:
  push:
    branches: [main]
  pull_request:
    paths: [Cargo.lock]
  schedule:
    - cron: "17 5 * * *"

permissions:
  contents: read

jobs:
  audit:
    runs-on: ubuntu-latest
    steps:
      - uses: actions/checkout@v4
      - run: git clone --depth 1 https://github.com/rustsec/advisory-db "$RUNNER_TEMP/advisory-db"
      - run: rustup toolchain install
      - run: cargo install --locked cargo-deny@0.19.0 cargo-audit@0.22.1
      - run: scripts/audit-dependencies.sh "$RUNNER_TEMP/advisory-db"
