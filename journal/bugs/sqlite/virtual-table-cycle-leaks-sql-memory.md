# Cyclic virtual tables leaked their connection

**Found by** a model tester of tenant isolation. Each request on two FTS5 tables whose content views select from each other leaked
128 KiB until the node restarted. The first script later stopped showing it, presumably because a connection now discards such
tables after each transaction, and the script read them in two. With both in one statement, request 385 still reached a limit of
48 MiB.

**Cause.** Each table's prepared statement keeps the other table connected, so SQLite never closes the connection.

**Fix.** A context records its open files and its blocks outside the arena. If a file is still open after `sqlite3_close_v2`, the
engine closes the files and frees the blocks itself. No global state of SQLite points to them in this build. Finalizing the
statements instead would make each table finalize its own a second time.

**Cost.** One update of a hash set for each allocation outside the arena, and one for its release. It was not measured.

**Test.** `free_a_connection_whose_virtual_tables_refer_to_each_other` in the engine tests.
