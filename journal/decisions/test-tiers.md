# Test tiers

`cargo test --workspace` failed on a machine with only Rust and a C compiler. 87 ordinary tests ran `sqlite3`, `curl`, `jq`, Node.js or Python.
The six executables with their own `main` each decided in their own way whether to skip, and some printed no reason.

| Option | Result |
|---|---|
| Detect each program at run time | Rejected. `libtest` cannot ignore a running test, so it would pass without running. The PostgreSQL suite also matched error messages, so a bug with such a message looked like a skip |
| Declare the requirements, and ignore the test by default | Chosen. A tier runs the same tests on every machine. With `--include-ignored`, a missing program is a failure |

The cost is that a machine with the programs also needs that flag. The PostgreSQL suite declares one list for all of its tests.

The tests were found by reading, and by running the modules that spawn programs as `nobody`, with only base utilities on `PATH`.
One tutorial test passed without `jq`, which its script calls, because it expects that script to fail. It is marked too.

## The fast tier

Measured on a busy 32-core machine, with the optimization of the default profile. The tier's executables took 18 s and 38 CPU seconds.
Without optimization they took 103 s. The tier omits the simulations, the system tests and these:

| Omitted | CPU seconds of the executable |
|---|---|
| The fence's state searches | Over 170 |
| `groups` (replication) | Over 80 |
| `engine` (SQLite) | 63 |
| `node` (storage) | 56 |
| The layer engine's model tests | 44 |
| Three scale tests of the catalog | 24 |
