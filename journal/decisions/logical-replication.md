# Logical replication out of a branch

## Problem

No change could stream out of a PostgreSQL branch. A model tester who tried Pagefork as a new user found slots, `REPLICATION` roles,
`FOR ALL TABLES` and `pg_recvlogical` all refused. That excludes customers with change data capture, and leaves no way to move out without downtime.

PostgreSQL's own walsender is correct here without a change: it sends WAL up to the flush pointer, which advances only after the log has
acknowledged that WAL. The work is in slots, which are files without WAL records, in a file system that ignores `fsync`.

## Durability of slots

The first plan made only a slot's creation wait for a persist, because a lost advance only repeats changes. That was wrong.
`LogicalConfirmReceivedLocation` stores a new `catalog_xmin`, and then lets vacuum remove catalog rows. The vacuum is in the WAL and would survive a takeover,
whereas the slot would return to its old position, and decode old changes with catalog rows that no longer exist.

| Option | Result |
|---|---|
| Persist only at a slot's creation | The error above |
| Put `pg_replslot` in the WAL domain | A slot's change would cost one small commit. It changes the stored format, and puts the spill files of large transactions in the path of every commit |
| Store slots in the catalog | A second copy of PostgreSQL's state, in a record for each advance |
| **Persist after each rename that stores or drops a slot** | Chosen. It is 30 lines in the library, with an existing request. A slot is stored about once for each checkpoint, and a branch under load persists then anyway |

The checkpoint that ends a recovery is flushed without a commit, so a walsender could report a position after it that is not durable. A start with
the setting therefore commits one transaction before the first session.

## Which timeline has the slots

A file names the timeline that last ran with the setting, and the creation time of its tenant, which a restore changes. A start removes all slots unless
both match and the setting is on. A branch without the setting pays one listing of an empty directory, which PostgreSQL reads at each start anyway.

A fork does not persist that removal, since it repeats it at each start. A branch whose setting was turned off must: after a kill, and with the setting on again,
the old slot would return, and silently skip the WAL that was written without `wal_level=logical`.

## Access

| Question | Options | Choice |
|---|---|---|
| The consumer's role | A new role needs its own grants of `CONNECT`, protection from `CREATEROLE` and exclusion from dumps, in every existing branch | `pagefork_reader` gets `REPLICATION`, and the library decides who calls the slot functions |
| Output plugins | No hook sees a built-in function's arguments. Checking the slot's file before its rename would have worked, unless PL/pgSQL caught the error | PostgreSQL's `output_plugin_libraries`, which CVE-2026-6471 added. The setting is refused on older minor releases |
| Physical streaming and `BASE_BACKUP` | The server has no hook for replication commands, apart from the log message of `log_replication_commands` | The proxy replaces such a command with a query that raises the error. Other sessions pass no filter |
| `FOR ALL TABLES` | It is the default of most tools, and needs a superuser only because it publishes every role's tables | The library runs it as the superuser, and then sets the owner. `FOR TABLES IN SCHEMA` stays refused: it can be combined with row filters, whose literals would run a tenant's domain checks as the superuser |
| A stop | A walsender delays a fast shutdown until its client has confirmed all WAL | The proxy ends replication connections when the instance begins to stop |

## Review

A second model ran five kills of the owner on each of versions 15 and 18, during slot creation and the decoding of spilled transactions, with `VACUUM FULL` of
catalogs in between. Every insert was delivered, and every acknowledged slot remained. It found two defects, both fixed:

- On version 15, a write token could assume `pagefork_reader` and create a physical slot, or advance a consumer's.
- On a minor release without `output_plugin_libraries`, the setting would have kept the branch from starting.

The author also paused each of two owners for 9 s under four writers, with `pg_recvlogical` on version 18. It received exactly the table's 2,268 rows.

Not run: full disks. On full disks, a branch whose setting was turned off cannot start until the removal of its slots is stored.

## One timeout

`stream_every_commit_through_kills_of_the_owner` timed out once in its first 20 runs on version 15, and in none of 20 on version 18. After both takeovers, one of the two consumers
did not receive the last row within 120 s. The test recorded neither which one, nor the subscriber's log. With those added, 234 further runs passed, 10 to 16 at a time.

The likely cause is a defect of the stock subscriber. `process_syncing_tables_for_sync` drops the slot of a table's first copy before it commits that table's state. If the drop is applied
and its response is lost, the subscriber then needs a slot that no longer exists. The test's first kill comes at about that time, and the persist makes that window longer
than on a stock server.

A proxy between two stock servers of version 15 dropped that one response. The subscriber then stayed in the state `f`, logged that the slot does not exist, and received no later row.
That confirms the defect, but not that it caused this timeout, whose logs are lost. The test now holds the subscriber in its first copy for one kill, which it reached only by chance before,
and kills twice more after that copy has ended.
