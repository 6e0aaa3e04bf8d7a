# Keeping a deposed PostgreSQL owner from answering

## Problem

The catalog fences an old owner's commits. A read, though, is answered from PostgreSQL's buffers and never reaches the file system. An
owner that was paused, lost its branch and resumes would return rows that the new owner has changed. Only the proxy sees every response.

## Options

| Option | Needs a clock | Cost |
|---|---|---|
| Confirm with the log before every response (**default**) | No | One quorum round trip for each statement, parallel to it. A commit counts as a confirmation |
| Confirm for a transaction's first statement, and use a 100 ms lease for the others (the first default, in 15de0eb) | For every later statement | One round trip for each transaction |
| The lease for every statement (`--postgres-read-lease`) | Yes | One round trip every 100 ms |

`pgbench -M prepared`, one client, scale 2, three runs of 2 s alternating with a local server. This is a development build with three log
replicas, at a load average of 90 to 110, so only large ratios mean anything.

| Transactions a second | Local server | First default | Local server | Lease |
|---|---|---|---|---|
| `-S` | 25,756, 27,080, 7,840 | 2,613, 1,884, 1,522 | 32,730, 28,798, 27,030 | 6,864, 6,438, 5,974 |
| `-N` | 533, 507, 34 | 221, 145, 49 | 384, 953, 566 | 225, 238, 252 |

The lease triples single-statement reads. It is not the default because it is wrong when a machine's monotonic clock stops during a pause,
as it does in a suspended laptop or virtual machine, and a wrong answer costs more than a slow one.

The first default had the same defect inside a transaction block, and a review removed it. SIGSTOP was harmless, because the monotonic
clock keeps running. After a suspension, though, a `READ COMMITTED` statement could miss a commit that the new owner had acknowledged, and so
could the `SELECT` of `COMMIT; SELECT ...`, which belongs to a new transaction. `CLOCK_BOOTTIME` would cover a suspended laptop, but not
a virtual machine whose hypervisor stops its clocks. The cost was not measured: `-S` takes the same path as before, and `-N` waits for a confirmation in each statement.

## Details that were not obvious

- The response to `BEGIN` says nothing about the data, so it is sent while the confirmation runs. With one client, `-N` ran at 157 to 198
  transactions a second before and at 232 to 300 after, but the local server changed by as much between those two sets of runs, so the gain is
  not established.
- A lease is only as good as the wait of whoever ends it. The first version waited in a takeover and not in a reset, so an open transaction
  could read the replaced timeline for 100 ms after the reset had been acknowledged. Both now wait 200 ms. A deletion does not, because
  a deleted branch has no newer state.

## The read lease was deleted

`--postgres-read-lease` could return stale rows from a machine whose clock stopped while it was suspended, and no option should permit
a wrong answer. The 200 ms that every takeover and reset waited for it went too. Commit 35b8736 has the code.
