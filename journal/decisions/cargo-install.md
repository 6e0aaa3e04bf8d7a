# Builds without `.cargo/config.toml`

`cargo install --git` reads no configuration from the repository. A binary installed that way answered `SELECT sqrt(4)` with
"no such function", because `LIBSQLITE3_FLAGS` is set there. A database with such a function in an index or a generated column would
have worked on some nodes and not on others.

| Setting | Without it | Now |
|---|---|---|
| `SQLITE_ENABLE_MATH_FUNCTIONS` | 30 functions are missing | Registered at run time if SQLite lacks them |
| `SQLITE_DEFAULT_MEMSTATUS=0` | A process-wide mutex around every allocation | Also set with `sqlite3_config` |
| `SQLITE_OMIT_LOAD_EXTENSION` | `load_extension()` exists, and answers "not authorized" | Removed from each connection |
| `SQLITE_OMIT_SHARED_CACHE` | Unused code | Unchanged |
| `tokio_unstable` | Only the simulator uses it | Unchanged |

The other options were only reasoned about:

| Option | Why it lost |
|---|---|
| A build script that fails without the variable | The plain install command would not work |
| A patched `libsqlite3-sys` | It puts a copy of SQLite in the repository |
| Always registering the functions | Every new connection would make 30 more calls, also in builds that do not need them |

A unit test compares the registered functions with the built-in ones, on pairs of 21 values of every type.
