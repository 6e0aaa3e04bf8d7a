# The audit of 0.2.0

A model that wrote none of the product's code ran it. [Earlier audits](audit.md) said little about availability, because faults excused most errors,
and none covered group commit, homes, clones, tenant moves, nested tokens, role logins, the pool or the archive.

## Changes to the tests since 94ad23a

I read the changes to every existing file of the fault test, the simulator, its model, its scripted faults and the consensus tests, up to add4b200.
No seed, timeout, limit or fault weight changed, and neither did the fault test's checker. Four checks are looser than they could be:

| Check | Relaxation | Assessment |
|---|---|---|
| A lost position | Accepted if the client was disconnected for a whole grace period during its lookup | Documented. 5ecfb8a9 narrowed it |
| An expired branch that is no throwaway | The model has no deadline for the end of its restorability | New behavior. A late purge would go unnoticed |
| `HeadMoved` of a grouped commit | Accepted throughout the fault phase | New operation. Its chain of commits is still checked |
| `zygote_faults` | No longer signals spare clones | The audit below signals them |

`check_limits`, the filter of `VACUUM` warnings and the tests that were changed for races are as strict as before.

The later changes to existing tests weaken none, and touch neither the model nor the checker. `expect_failure_follower_fills_its_disk_reserve` now searches seeds 5 to 19,
because seed 0 no longer shows its known issue. It expects the same failure.

## Method

Two loads ran at once: `pagefork fault-test --url` on both engines, and Python clients that record every request and reply. Each of their tenants has a
ledger whose rows carry a running checksum. The Python scripts are not in the repository. Both checkers got the times of the faults.

| Promise | Check |
|---|---|
| Acknowledged commits survive, refused ones do not apply, and order is strict | Every observed state is a prefix of the final ledger, within the request's real-time bounds |
| Group commit shows nothing that later fails | 12 writers share one SQLite branch. Others read through a rolled-back write, an unchanged row and an error message |
| A fork is exact and separate | A job reads, appends and reads at its home, and again after its instance's idle stop |
| Tenants and clones share nothing | Markers in rows; `random()` and `gen_random_uuid()` of each new instance |
| A revocation applies within 5 s | Chains of tokens, named admin tokens and retired keys, on every query node and on open sessions |
| A role's old password is refused | After each `ALTER ROLE`: directly, pooled and through `/sql` |
| A restore equals its source | Backups, `delete --keep` and restores throughout. `--timestamp T` must lie between T minus 10 s and T |
| The cluster recovers | Any error more than 12 s after a fault is a violation. So is a failed read, commit, fork or deletion while only one controller, log or storage node restarts, or one log node pauses |

The checker reported 13 of 13 corruptions that I planted in a clean history.

A local run has 14 nodes in network namespaces. It starts on an earlier release, and upgrades by `SIGKILL` under load. Then 30 s without a fault alternate with
four faults, while a tenant moves about twice a second. The faults are kills, `SIGTERM`, reboots of all nodes, empty and full disks, pauses, partitions (one-way and lossy too),
signals to PostgreSQL's processes, kills during moves, and restarts of resized instances. Last, two of three log disks are erased under load, and a forced recovery,
a backup and a restore follow.

## Findings

| Finding | Found by | Outcome |
|---|---|---|
| After `cluster finalize`, the previous release kept running on a disk from before it. Its controller was elected leader | Old disks in all four roles | Fixed before it landed, and run again |
| A running node accepted a retired join secret from its file again | Reading | Fixed before it landed |
| `restore --timestamp T` contained a later commit if the follower's query node had a slow clock | A clock 30 s behind | Fixed before it landed, and run again |
| `restore --keep-tokens` of any tenant revived a retired imported key, and so another tenant's tokens | 144 rights of 12 tokens, across two replacement clusters | Fixed before it landed, and run again |
| `/sql` reported a lost session without a code | A killed backend | Fixed in 7e5989d7 |
| `RESET application_name` gives an empty name on the pooled URL | 90 clients with random session state | Documented |
| `backup verify` of a point exits with 1 for a tenant that `restore --as` has just created | Restores beside the follower | Mostly fixed. It recurred once in 75 runs, just after a reboot of all nodes. The point was intact |
| One SQLite commit of 78 MB gets `storage_full` on empty disks of 200 MB. 94ad23a accepts it | A reproduction script's setup | Open. One of 62 MB is accepted |
| One `backup delete` failed without output, and left its lock. No follower could start in the run's remaining 8 minutes, so the archive has that gap | The last local run | Open. The lock's 10 minutes are by design. I did not record the exit status, the kernel logged no crash, and 2,689 further runs succeeded |
| The fault test's checker reports `no_response` if a purge ends an idle PostgreSQL transaction and no fault is near | The second run on separate machines | Open. The manual says that a deletion ends the sessions, so the checker is wrong |

## Results

2549bae0 has the release's last change to the product. The counts add both loads. The share of operations that no fault could excuse is that of the Python clients.

| Commit | Machines | Faults | Operations | Share without a fault | Tenant moves | Restores checked | Lost commits or wrong rows |
|---|---|---|---|---|---|---|---|
| add4b200 | 1 | 21 | 183,801 | 46% | 473 | 62 | 0 |
| add4b200, from 94ad23a, without quiet periods | 1 | 36 | 134,880 | 6% | 327 | 50 | 0 |
| 11b9bbef, from 94ad23a, with 5 new join secrets | 1 | 30 | 279,007 | 37% | 630 | 185 | 0 |
| a361fcb4, from 94ad23a | 1 | 23 | 171,044 | 39% | 535 | 141 | 0 |
| **2549bae0**, from 94ad23a, with 8 new join secrets | 1 | 45 | 294,783 | 39% | 827 | 118 | 0 |
| **2549bae0** | 8 | 20 | 284,931 | 34% | 485 | 129 | 0 |
| **2549bae0** | 8 | 7 | 89,777 | 54% | 273 | 90 | 0 |

After the third run, I made the checker accept the documented refusals of `--timestamp` and of a locked location, because the load kills followers and deletes points.
It therefore checks the archive's answers, and not its coverage. At a361fcb4, with a follower that was left alone, 4 of 88 restores to a time were refused for a gap
after the first point. All four were within a reboot of every node.

| At 2549bae0, unless stated | Result |
|---|---|
| 206 reproduction scripts of earlier releases | 197 pass. Seven show known issues or inherent limits, one shows the changelog's 503 for old idempotency keys, and one is the commit of 78 MB |
| 22 scripts of the review of 94ad23a | 20 pass. A restart with a new `/dev/shm` [still stops a partition](../decisions/container-restarts.md). The goodput script failed with a ratio of 0.18 |
| That goodput script again, twice on six cores beside add4b200 | 2.01 and 0.98, against 2.88 and 2.45. Its capacity varied from 21 to 332 jobs a second on this busy machine, so it shows little. At 2549bae0, 4 and 11 admitted jobs failed; at add4b200 none did, at lower rates |
| 962 PostgreSQL recoveries in chains of forks, kills and idle stops | Equal digests, increasing sequences and empty unlogged tables |
| The 16 fuzz tests at ten times their size, at a361fcb4 | All pass |
| 18,600 mutated inputs for `/sql`, `/v2`, SCRAM, the pool and the new REST routes, and 137 mutated dumps, up to a361fcb4 | No panic, exit or status 500 |

I ran copies of the reproduction scripts. Their shared setup now recovers the admin token, which `cluster init` no longer writes. Eight needed another change: a method number (two),
a moved page, a rebuilt cluster's token, an exited process, a longer client timeout, the order of two tables, and a TTL from the creation on. Nobody else checked those copies.

Not checked: promise 5, wrong clocks other than the follower's query node, corrupt or lost machines, drains, S3, the SQLite extension and resets under faults, client TLS, more than one cell,
a forced recovery of the controllers, and the archive across a forced recovery.

## The question for separate machines

Local runs keep their data in memory, and drop no unsynced write. Do group commit, moves, clones without a checkpoint and the archive keep these promises when power
losses drop such writes, also during partitions and on slow disks? Eight machines suffice: four for the store, three query nodes and one for the clients.

They had 2 cores each and a round trip of 2 ms, ran PostgreSQL 18, and were held for 18 minutes. The faults included nine power losses of all four store machines, on slow disks and in a
partition too, five partitions and three periods of slow disks. `cluster verify` passed after both runs.

My mistakes:

- In the first run, a killed query node's FUSE mount kept its disk from being mounted again. One query node was therefore down for 8 minutes, and all three for the last 200 s of them.
  Three of the nine power losses met no load, and the run shows nothing about availability between faults. The second run killed the query nodes instead.
- The checker reported 36 uses of one token after its key's retirement in the second run. The token was created during a partition, on a node without a majority of the controllers, just after a
  rotation that took 3 s. The manual allows such a node to keep the previous key, which was not retired. I infer that cause: the history has neither the token's key nor the rotation's `confirmed`.
