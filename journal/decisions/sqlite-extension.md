# The loadable SQLite extension

Drivers such as Python's `sqlite3` and `better-sqlite3` open files and cannot speak Hrana. Times are medians from Python
over loopback, in a release build, on a 32-core machine with a load average near 95.

## Where the work runs

| Option | Verdict |
|---|---|
| Link the `client` crate, and talk to log and storage nodes | Rejected: it needs the join secret, and would bypass tokens and quotas |
| Stateless REST calls for pages | Rejected: a lock, a lease and a large transaction all need state on a node |
| A WebSocket on which a query node serves the file | Chosen. The node reuses its own `Transaction`: spilling, read-ahead and commit |

Only the last was built. The client blocks, and has no thread or runtime, so it is safe in a host that forks.

| On a table of 200 MB | Extension | Hrana, from Python's `http.client` |
|---|---|---|
| A warm point read | 0.47 ms | 1.2 ms |
| The same inside a transaction | 0.002 ms | |
| A one-row commit | 2.3 ms | 2.6 ms |
| Opening, with 61 tables, and one read | 3.1 ms | |
| A scan, in either direction | 300 to 360 MB/s | |
| A load in one transaction | 139 MB/s | |

SQLite drops its whole cache after another connection's commit. The extension's own cache drops only the pages that the
node lists. Reading 100 scattered rows after such a commit takes 1.4 ms, against 19.5 ms on a new connection.

## Locks

SQLite takes its shared lock, and so its snapshot, before it says that it will write. After waiting for another writer,
that snapshot is always stale, so simply queueing would starve the extension beside a busy Hrana writer. The node
therefore keeps a granted lock for 250 ms after answering `SQLITE_BUSY`, and SQLite's retry finds it with a new snapshot.

The first version timed its 25 ms wait on the query node. A slow log leader would then have looked like another writer,
and failed a client without a busy timeout. The leader now times the first wait.

A conflict at commit is `SQLITE_IOERR_LOCK`. Only an I/O error or `SQLITE_FULL` makes the pager discard the pages that it
believes are written.

## Untrusted pages

- **Schema changes.** `writable_schema`, `ANALYZE` and FTS5 options change what a connection caches without changing the
  cookie, and a hint from the client cannot be trusted. Every commit gets a new tag. The next Hrana read then takes
  1.8 ms instead of 1.3 ms, with 61 tables.
- **A tree whose pages share their children.** In a file of 12 pages, `count(*)` visits 401^10 leaves. All are cached, and
  that opcode does not call the progress handler, so nothing yielded: one runtime thread stayed at 100% after the client
  had left. An import could do the same. A hook in SQLite's page cache now yields at every 256th fetch. Its cost, a
  thread-local lookup or two for each fetch, was not measured by itself.
- **Sparse files.** One page in every 256 MiB would create thousands of segments at almost no charge. A write may not
  begin past the end, and the extension fills SQLite's own gaps with zeros.

## A replaced file

After a reset or an import, the new schema can have the cookie of the old one, and a VFS cannot make SQLite forget a
schema. Failing the connection would break pools. The extension instead adds an offset to the cookie that it shows, and
subtracts it from what SQLite writes. Doing so at every new tag would make busy writers exhaust SQLite's retries of a
statement, so the tag counts imports, and only that count or a new timeline changes the offset.

## A second database in the connection

SQLite ignores errors in the second phase of a commit with a super-journal, and the branch committed there. A failed commit
therefore reported success after the local file had committed. The branch now commits in the first phase, at
`SQLITE_FCNTL_SYNC`. A rollback makes that call too, so at first only a call that named a super-journal committed. That let a file
with a journal in memory, or an attached file in WAL mode, commit before the branch. A commit is now recognized by the header's
incremented change counter.

A super-journal is named after the main database. Named after a URL it does not exist for recovery, which then takes the
attached file's journal for committed and keeps a partial write.

| Option (only the last was built) | Verdict |
|---|---|
| Refuse every commit with a second file | It breaks a documented use |
| A real super-journal in the temporary directory | A reboot can empty that directory |
| `synchronous = off` on a main branch, so that SQLite needs no super-journal for one other file | Chosen. The branch commits first, and its error rolls the file back. Two other files are refused |

`PRAGMA locking_mode = exclusive` on a local main database changes attached databases without calling their VFS, and an
exclusive pager makes no call between transactions. The extension acts at the attachment and at each
shared lock. There it reads the connection's default mode, and sets it back while it keeps the mode of local files.

Inside a transaction that holds the branch's shared lock, no further lock follows that pragma. All options but the last were only reasoned.

| Option | Verdict |
|---|---|
| An authorizer | It replaces the application's, which may be a security boundary, and SQLite has no getter |
| Wrap the main file's `xFileControl` | An in-memory database has no file |
| Check in `xFetch`, or set `cache_size = 0` to see each transaction's first read | A cost for each page, and another pragma undoes it |
| A callback at the end of each statement | Chosen. The deprecated `sqlite3_profile` coexists with a trace callback. `better-sqlite3` omits it, and gets a trace callback |

## A database that commits before an attached branch

A file in WAL mode commits in the first phase, in the order of attachment, so a main one commits before the branch has received its
pages. The first fix validated the branch at its exclusive lock. That cost a round trip, and left a window and every refusal by a quota.
No order is safe, so such a transaction is now refused at the branch's write locks, and the validation is gone. The check reads the
other file's header, because a pragma that names the journal mode would start a commit of its own inside SQLite's.

A cache spill takes the exclusive lock early, and SQLite makes no further call before a file that is first written after that has
committed. Disabling spills would hold every large copy from a WAL file in memory. A permanent commit hook would replace the application's.
The statement callback therefore installs one only once a transaction has written to both, and so cannot commit.

These guards failed twice more. [A branch now commits with no other persistent database](../bugs/extension/extension-split-transaction.md).
