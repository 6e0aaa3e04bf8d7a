# Why the inherent limits cannot be fixed

This is the evidence for each row of the manual's [inherent limits](../../docs/reference/inherent-limits.md).

## The same on the stock software

| Trigger | Evidence |
|---|---|
| `@libsql/client` with the URL of the branch `a/b` and no trailing slash, if `a/b` is missing and `a` exists | The client drops the last segment, so it sends the same bytes as a request for `a`. On `sqld` 0.24.33, `/typo` likewise reaches the database at `/`. `tests/known_issues/missing_branch_url_writes_to_prefix.py` |
| `@libsql/client` sets `foreign_keys = OFF` in one call, or Rust's `libsql` sets it before `transaction()` | The client opens a new stream, which nothing links to the earlier one. The JavaScript program cascades on `sqld` 0.24.33 too |
| Python's `libsql` binds an integer of more than 32 bits | `libsql` 0.1.11 does the same on a local file |
| A script in the `executescript()` of a Python `libsql` connection fails, as in an outage or an aborted transaction | That method discards every error on a local file too |
| A Python program repeats a `commit()` whose failure ended the transaction | Outside a transaction, `commit()` does nothing in `sqlite3` either |
| `psql` or `pg_restore` loads an export, or `import` loads the output of `pg_dump` | Stock PostgreSQL's dumps [have both flaws](../../docs/guide/postgres-import.md#what-an-export-has-beyond-a-dump) |
| A fork begins during a PostgreSQL commit, and its node cannot reach the parent's owner; or a detached branch is read before its creation has returned | PostgreSQL shows a commit only after it is durable. While a commit waited for synchronous replication, a stock standby of 18.6 returned 151, and then its primary 150. `tests/known_issues/postgres_fork_ahead_of_parent.py` |
| A fork, or a kill of the owner, during `CREATE DATABASE` | Both start with crash recovery. After an immediate stop during that statement, stock PostgreSQL 18 kept a directory of 85 MiB that no database used |
| A commit of the extension fails beside a temporary or in-memory database with `journal_mode = off` | Without the extension, `BEGIN; DELETE ...; ROLLBACK` loses the rows of such a database too, in SQLite 3.40.1 and 3.55. `tests/known_issues/extension_journal_off_memory_loses_rows.py` |
| The extension's transaction spans a reset, deletion or purge | A transaction of SQLite 3.55 kept reading a local file that had been replaced. SQLite [does not call the extension](../bugs/extension/extension-reads-deleted-branch.md#cached-pages) for those pages. `tests/known_issues/extension_reads_cached_pages_after_reset.py` |
| A commit of the extension fails in `get()` of `better-sqlite3` with `RETURNING`, or when Python closes a blob | The driver [discards that result](../bugs/extension/returning-get-hides-failed-commit.md), and `get()` lost the row on a local file too. `tests/known_issues/returning_get_hides_failed_commit.py` |
| `serialize()` of SQLite 3.40.1 cannot read a page through the extension | `sqlite3_serialize` [does that for any file](../bugs/extension/extension-serializes-zeroed-pages.md). `tests/known_issues/extension_serializes_zeroed_pages.py` |
| Rows are deleted from a full-text table, an R-tree or an analyzed table | With `secure_delete` and after `VACUUM`, a local database of SQLite 3.55 kept 24 samples and 400 terms of 200 deleted rows. |
| An imported full-text index has an earlier SQLite's text of real numbers, and [the import cannot detect that](../../docs/guide/import.md#full-text-indexes) | In a local file that SQLite 3.40.1 filled, 3.55 matches a deleted row too. Without the number, the index equals one of that text. `expect_failure_contentless_index_of_another_database_hides_stale_tokens` |
| An index uses a built-in function that the extension's program has redefined, or that its build of SQLite changes. Debian's `LIKE` and `GLOB` never match a blob, which a text column can hold | Two such libraries also disagree about a local file: `x'41' LIKE 'A%'` is 0 in Debian 12's SQLite, and 1 in a default build |

## Beyond the fault bounds

| Trigger | Evidence |
|---|---|
| Two machines, each with a controller and a log node, were replaced. They boot again before their successors, with the third machine on an older disk. Half of the storage nodes boot too, all with old or empty disks | The running nodes have [the same disks and messages](../bugs/replication/former-log-nodes-revive-controllers.md) as after a power loss before the replacement, from which they must recover. `tests/known_issues/former_log_nodes_revive_controllers.py` |
| All controllers are restored from copies that precede another controller's joining | Every controller's disk is old. Accepting the nodes [could damage the later data](../bugs/replication/rollback-past-controller-join-refuses-nodes.md) |
| `--force-recovery`, after most disks of a log partition or of the controllers are lost | No surviving replica has a record of them |
| `--force-recovery` of the controllers loses a tenant's creation, and the name is reused through another query node while that tenant's partition is down | Most controller disks are lost, and [no running replica knows](../bugs/replication/recreated-name-reaches-lost-tenant.md) that the name had another tenant |
| `--force-recovery` from a survivor that failed within 0.1 s of a commit, after a purge, a TTL or the retention has removed the position before that commit | Most log disks are lost, and [the survivor cannot tell](../bugs/storage/recovery-replays-from-collected-position.md) whether its last entry was committed. `tests/known_issues/recovery_replays_unconfirmed_commit.py` |
| Most replicas of a log partition return to old disks, and the log uses an LSN again | Only the storage nodes know the lost history, and [the leader compares with them](../bugs/storage/reused-lsn-counts-as-duplicate.md) in the background |
| Most replicas of a log partition return to old disks that lack a branch's purge, and no forced recovery follows | The log cannot detect old copies on a majority after a reboot, so it starts no new history, and storage nodes still apply the purge. [The simulator shows it](../bugs/storage/old-retention-snapshot-collects-new-commit.md) |
| The virtual machine of a log node or controller is reverted together with its memory | The process resumes with the boot ID, memory and files that it has after a pause, which it must survive without its peers |

## No fix is possible

| Trigger | Evidence |
|---|---|
| A branch's name is reused by a fork at LSN P, or by the undelete of a branch that was live at P | A caller who means the former branch sends the same bytes as one who means the new one, whose position P must be readable. `tests/known_issues/reused_name_position_has_two_contents.py` |
| A script in the `executescript()` of a Python `libsql` connection contains `ANALYZE`, `VACUUM`, `PRAGMA journal_mode = WAL` or `CREATE TEMP` | The client's own parser rejects the script. It discards that error, and sends no request |
| In a `Transaction` of Rust's `libsql`, a statement fails with `OR ROLLBACK` or `RAISE(ROLLBACK)`, and the program runs another | `libsql` 0.10.1 sends no request for that `commit()` |
| An HTTP request with `ROLLBACK TO` is lost, and the program commits despite that error | No node has seen the request |
| A request of `turso-serverless` gets a network error or an HTTP status other than 200 | The driver discards its baton, so its next request equals that of a new connection |
| A PostgreSQL commit, or one of an admin token, is under way when its token is revoked | A PostgreSQL commit [shares its WAL](../bugs/access/authorized-commit-outlasts-revocation.md) with those of other tokens, so a refusal ends every session of the branch |
| A log partition loses its quorum during a tenant's move | The controller [cannot tell](../bugs/replication/move-applies-after-503.md) whether the source has stored its decision |
| A key is retired while a query node has no route to a controller, even through other nodes | The node sees [the same messages](../bugs/access/rotated-admin-token-still-works.md) as in an outage of all controllers, in which these requests must work |
| An application indexes its own text of a real number in external full-text content, such as `printf('%.1f', price)` | If that text equals an earlier SQLite's, the file has the same bytes as one with a stale index. `tests/known_issues/import_refuses_formatted_full_text_index.py` |
| A position between a branch's fork point and creation, or before its undelete, precedes a forced recovery | A forced recovery loses the latest record of which names were in use, so an answer could be another branch's data |
