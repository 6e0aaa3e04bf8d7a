# A pragma had another session's value

**Found by** a model tester of SQLite. `max_page_count = 10` allowed 246 pages, and `pragma_data_version` did not change after another
session's commit.

**Cause.** SQLite raises `max_page_count` to the size of the branch on which it is set, and the pool's key had only the text. The
table-valued functions bypassed the emulation of `data_version`, `busy_timeout` and `journal_mode`.

**Fix.** A connection with `max_page_count` is not pooled. Those three functions are virtual tables of the engine, and `busy_timeout` parses
its value as SQLite does. A connection that holds statements outside its own cache is not pooled either. That identifies R-Tree and every
other virtual table that reads shadow tables, without a list of modules. `json_each` keeps nothing between statements, and still uses the
pool.

**Test.** `pooled_connections.rs` in the Hrana tests, and `pooling::pool_no_connection_that_has_used_a_stored_virtual_table` in the engine
tests.

**Cost.** Each transaction with `max_page_count` or an R-Tree parses the schema.
