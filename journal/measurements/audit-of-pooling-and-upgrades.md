# An audit of writes in events, early staging, the pooler, pinned forks and upgrades

A model tester who wrote none of the code recorded clients' requests on SQLite and on PostgreSQL 15 and 18, while nodes failed, and checked the records against
[the guarantees](../../docs/reference/guarantees.md). It found no lost commit, wrong answer or leak between tenants, and [one minor defect](#one-defect).
The build was 69a2b1ef, a release build without LTO. Several runs shared eight cores of a busy machine.

## Method

Each run lasted 45 to 100 s. Apart from the fault test and the password tests, each cluster had three controllers, three log nodes, four storage nodes and three query nodes, each in its own network namespace.
A fault was SIGKILL or SIGTERM with a restart, SIGSTOP, or a query node's isolation. Query nodes were paused or isolated for up to 12 s, so that another took over their PostgreSQL branches.

In the first three new loads, each commit appends its parameters to a table and applies them to 9,000 rows of 1.5 KB. A replay of that table after the recovery predicts every read's checksum.

| Promise | The checker requires |
|---|---|
| 1, durability | Each acknowledged commit is in the final table, at the sequence number that it returned |
| 2, forks | A fork at the head has every commit acknowledged before it, and none sent after it. One at an LSN has exactly that commit. A fork's write appears only in it and its child |
| 3 and 4, reads | Each checksum equals the replay's at that sequence number. Commit IDs differ between tenants |
| Strict serializability | No read or commit precedes one that had ended before it began |
| No effect after an error | A commit that was refused or rolled back is absent |
| Service after the faults | Each branch is readable through every query node, and no node exits by itself |
| A pooled client's state | Each read returns the client's own value of a custom setting |

Promise 5, the quotas, was not checked. The load of [the earlier audits](audit-of-new-paths.md) covers resets, deletions, idempotency keys, retention, timestamps and tokens.

## Counts

| Load | Acknowledged commits | Checked | Faults |
|---|---|---|---|
| SQLite, seeds 5531 to 5533. Three query nodes write to a parent, whose forks and their children are read through random nodes | 16,311: 6,378 on a pinned fork, and 250 of 1,200 to 1,800 scattered pages | 17,693 reads at the head and 17,842 of forks | 47 |
| PostgreSQL, seeds 5511 to 5513. The same, with direct and pooled sessions that outlive the faults | 25,561: 8,844 pooled, 5,550 on a pinned fork, and 367 of 1,200 to 1,800 scattered rows | 84,932 reads at the head and 2,261 of forks. Forks ran `CHECKPOINT` 299 times, and `CREATE DATABASE ... STRATEGY file_copy` 157 times | 54 |
| `branch upgrade` from 15 to 18 under six writers, seeds 5541 and 5542 | 8,797 | 9,335 reads, and the final table of 23 tenants | 26 |
| Large SQLite transactions, seeds 5521 to 5523 | 238, each with 13 to 20 MB of inserts | Every row against a model, and `integrity_check`, twice each, once through another node | 44 |
| The earlier audits' load, seeds 5501 and 5502, with 120 tenant moves and with emptied or rolled-back disks | 9,812, of which 3,018 on PostgreSQL | 16,944 reads and 590 forks | 36 |
| `pagefork fault-test --engine sqlite,postgres`, seeds 5551 and 5552, the second with five log nodes | 6,509 | 653 forks, and no violation | 41 |

- **Stale owners.** Idle sessions sent 82 PostgreSQL reads and 78 SQLite reads to a paused or isolated node after another node had acknowledged a commit. None returned old data.
- **Early staging.** Fourteen programs followed or preceded the inserts with a savepoint and its rollback, an update or deletion of the new rows, a failing statement, a full rollback or an index.
  107 transactions overlapped a storage fault, and eight faults stopped three or all four storage nodes for up to 3 s. No transaction failed.
- **Upgrades.** Of 58 commands, 10 were killed, 8 were paused for 18 s, and 14 had query nodes killed. 24 of those faults came within 0.7 s after the tables were locked.
  22 commands succeeded, 13 of them with logical replication. Each of the others left version 15 and every commit. The nine that failed without a fault of their own overlapped another command's kill of a query node.
- **The paths ran.** `perf` sampled `derive_page` and `narrow_last_commit` in seed 5533, and `stage_consecutive_pages` in seed 5523. No counter says how often they ran.

## The checkers

The new checker detects 9 of 9 violations that were planted in recorded histories, such as a checksum that is wrong by one, a stale read and a missing commit. The earlier one detects 27 of 27.

The earlier checker first reported 510 violations in seed 5501, from two outdated rules. It compared the new field `pooled_url`, whose host depends on the node that answers, and now ignores it like `url`.
It expected a fork's `UNLOGGED` tables to be empty, and now requires all of their rows in every read. The same history then passed.

## Passwords across an upgrade

Four tenants were upgraded without faults: protected or not, and with or without logical replication. All 440 direct and pooled logins had the expected result.
A first run had 76 unexpected refusals on forks, because the tester had assumed that `main` starts unprotected.

| Case | Result |
|---|---|
| The password's token is revoked before, during (28 times) or after the upgrade | Refused on the branch. Revocations before and after were also checked on earlier and later forks |
| The role has changed its own password, and the first password's token is revoked after the upgrade | Refused |
| The token that ran the upgrade is revoked | Other tokens' passwords still work |
| A protected branch's password, set before or during the protection | Opens no earlier or later fork, no upgraded fork, no fork of that, and no `incomplete-upgrade-*` |
| The upgrade is undone as in the guide | Valid passwords work, and disabled ones stay disabled |
| A password changes about 16 times while writes are blocked, in three further upgrades | The last acknowledged one works. The one before it and the first are refused |

## One defect

`POST B/upgrade` copies the passwords to `source` before the catalog checks `head_lsn`. After a 412 that says "nothing was changed", the source's own password no longer works,
and those of an unprotected branch open the source and its forks. That breaks "After an error nothing was applied". A protected branch's passwords and revoked ones open nothing.
`branch upgrade` passes only its throwaway copy, so only a direct caller of the route can lose a password.

To reproduce it, run `branch create T trial --postgres-version 18` and set a role's password on `trial`. Then post `{"source": "trial", "head_lsn": 1}` to `main`'s `upgrade`.

It is fixed: the route sets the passwords in a temporary fork of `source`, and the branch takes that fork's data. Checking `head_lsn` first would have left the race with a commit, and a success
also gave `source` the branch's passwords. The test is `major_upgrades::keep_the_passwords_of_the_source`.

## Not checked

Commits after 69a2b1ef; the SQLite extension; a query node's kill during an early stage, and a storage outage long enough to fail one; an exhausted pool; the 5 s bound on a deleted pinned fork's reads;
sequences, large objects and several databases in an upgrade; passwords under node faults; quotas and latency; wrong clocks; full or frozen disks; lost unsynced writes; backups; rolling upgrades; TLS; cgroups; and PostgreSQL 16 and 17.
