# Major upgrades of PostgreSQL

**Problem.** The only upgrade was `tenant create --template --postgres-version`. It did not stop the writers, so it lost their later commits, and the result had another URL and refused the tokens and passwords.

## Where the version is stored

The formats had one version for each tenant. Zygotes and templates were already kept by version, and instances take it from a snapshot's `engine`.

| Option | Result |
|---|---|
| `PG_VERSION` in the volume | A start would read a page before it could choose a zygote |
| Spare bits of `engine_tag` | No format would change, but an old schema change count could be misread as a version |
| A map in the tenant | A backup's pin keeps timelines that the tenant has removed, and would need its own copy |
| **An extension field of the timeline** | Chosen. It is absent for the tenant's first version, so old data is unchanged. Packing `TimelineAttributes` to 12 bytes keeps an idle timeline at 144 bytes |

## How the data moves

`pg_upgrade` would need both installations and two data directories in one sandbox, and the whole pause would depend on the number of relations. It was not tried. The upgrade is a
[live import](live-import.md) from the branch into an empty root. Unlike an import, it refuses no table without a replica identity: it copies such a table again during the pause. Setting `REPLICA IDENTITY FULL`
for the duration was rejected, because a killed command would leave it.

## How no commit is lost

| Option | Result |
|---|---|
| `default_transaction_read_only` | A session can override it, and a killed command leaves production read-only |
| A read-only state in the catalog | It needs an expiry, and a new check in every commit |
| **Table locks, and a switch that names the head** | Chosen. The locks end with the command, and only make success likely. Safety comes from the catalog, which compares the head |

The head also moves without a commit of a client, and the command's own markers move it. So the command commits one last transaction, checks that no earlier one is running, copies or compares all that
no lock protects, reads the head, and checks that no later transaction ID was assigned. If either check or the catalog refuses, it repeats these steps.

`nextval` takes no transaction ID for values that an earlier WAL record covers. The copy therefore skips those values, as a recovery does.

## Passwords

A client could copy the verifiers with the tenant token, but each password would then end with that token instead of the one that set it. Copying each stored origin unchanged is wrong too: the rules for
inherited passwords follow the ancestors of a timeline, and the copy has none. So the query node copies only the passwords that open the branch, with their tokens, and records them as set on the branch itself.

The switch is one record, and not an unprotect, a reset and a protect, between which a fork would accept the passwords and a kill would leave production unprotected.

## Measurements

From 15 to 18 on a local cluster, under four reconnecting writers, with a release build without LTO. Other work saturated the machine, and each row is one run. `pgbench_history` has no key, so it was copied during the pause.

| Branch | Load | Whole command | Longest time without a commit | Acknowledged commits lost |
|---|---|---|---|---|
| 165 MB, 4 tables | 89 | 51 s | 3.4 s, and 1.7 s at the first restart | 0 of 4,953 |
| 1.6 GB, 4 tables | 118 | 109 s | 1.3 s, and 0.5 s at the first restart | 0 of 13,607 |
| 217 MB, 1,004 tables | 690 | 364 s | 7.9 s | 0 of 39,089 |

## Found in review

A model tester lost no commit in 12 cases with kills, pauses, two commands at once, and writers of sequences and large objects. It found two ways to block writes without end. A session that kept creating large objects
made the switch fail for minutes, so its attempts now have 5 s. A suspended command kept its locks, so their sessions now have an idle timeout, which the command renews.
