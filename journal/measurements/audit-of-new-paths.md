# An audit of forwarded writes, leader handovers and file requests together

A model tester who wrote none of the code recorded clients' requests on SQLite and on PostgreSQL 15 and 18, while nodes failed, and checked the records against the guarantees.
It found no lost commit, wrong answer or leak between tenants. All builds were development builds. Two of the seven runs had every change up to 37c25821, and the others had most of them.

| Seeds 3301 to 3307, of 80 to 110 s each | Count |
|---|---|
| Acknowledged commits | 45,207, of which 8,209 on PostgreSQL |
| Those found in a full read after the recovery | 18,845. Most others were on branches that had been reset or deleted since |
| Forwarded writes | 19,001 finished, 2,164 refused, 510 cancelled, 200 redirected, 51 recovered from the log |
| Reads | 23,917, of which 6,432 of tables that were declared `UNLOGGED` |
| Forks and resets; revocations; tenant moves | 1,760; 437; 66 |
| Handovers of slow leaders | 17 |
| Faults | 172: 37 kills, 19 SIGTERMs, 6 reboots, 19 pauses, 44 cut links or partitions, and 47 slow or lossy nodes. Nine disks were emptied, and two rolled back |

The checker detects 34 of 34 planted violations, and reports the loss of unlogged rows at 427a936c. 206 commits had no known position in their branch, and were checked less strictly.
`pagefork fault-test` also passed with seeds 3351 to 3353: 6,184 commits, 648 forks and 45 faults, once with rotations of the join secret.

**Not checked:** rolling upgrades, data of earlier releases, a revoked admin token, whether a healthy PostgreSQL owner is deposed, wrong clocks, full or frozen disks, lost unsynced writes, quotas,
latency, cgroups, TLS, backups, and PostgreSQL 16 and 17. Only eight commits were in flight at a revocation's deadline.
