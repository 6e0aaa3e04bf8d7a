# A continuous archive

The loss of a site cost every commit since the last backup. The targets were 10 s for 40,000 tenants, under 5% of the branch job's CPU time, and
no effect of a bucket's outage on writes. Only the chosen design was built.

## What is archived

| Option | Result |
|---|---|
| The log's records, uploaded by each leader | Not built. It restores any LSN, but nodes would need the bucket's credentials, and the backlog is in memory, so an outage ends in a gap or stops writes. It also stores every commit of every throwaway branch |
| `backup create` in a loop | Not built. With 40,000 tenants, each run lists them twice, reads every root and writes one of 1.2 MB. That is 20 GB a day. One slow tenant delays all, and `delete` excludes it |
| **The tenant copies of `backup create`, published as small changes to a root** | Chosen. Digests, verification and the restore are shared. A point of an idle cluster is one small object |

The price is a granularity of 5 s, and three objects for each changed tenant in each point. After an outage the follower copies the current heads.
It could read older positions within the retention period, but a pin holds only the present, and purged branches are gone. The gap stays, and a restore refuses it.

## Finding changes

Each catalog counts the changes of its tenants in memory, and a leader lists those above a follower's last count. Nothing is stored or replicated.
A new leader, a move, a purge or a change of the directory makes the follower list all tenants instead. In the simulator, each entry is checked against that list.

## Deleting beside a follower

`delete` reads every manifest that remains. With 500 active tenants, the points have 8.6 million of them a day. Half of an object's ID is therefore a
tag that its root lists, and `delete` keeps every object with such a tag. A root precedes its tag's first object, so `delete` lists the roots again
after the objects, and needs no lock against the follower. A copy can outlast its backup, so the next root also lists the tags of the running copies.
Sparing objects by their age would have needed a bound on a copy's duration.

A rollback ends the follower's run. Lost commits are then always in the last points of a backup, where `--keep` looks for them.

## Verifying beside the points

The first design verified the previous copies before a run's first point, and ended the run when it found damage. `create` has since begun to read every
manifest and index, and to verify daily. After an hour's interruption, a follower of 3 TB would have downloaded 125 GB before its next point. It now starts from the unchecked copies,
checks them while it writes points, and copies a damaged tenant in full within the same run. The cost is that the points until then can share a damaged pack.

## The review of the first design

Two followers and `delete --keep` ran through 18 faults and tenant moves. No object was damaged, and 8 restores to a time were exact.
Another 34 were refused for lag or gaps, with a development build on a machine with a load of 100.

| Defect | Fix |
|---|---|
| Points had the query node's time. With that clock 30 s behind, a restore contained a `DELETE` from after its time | A point begins at the earliest and ends at the latest of three clocks: the follower's, the query node's and the controller's. A median would trust two processes on one machine |
| A tenant that was created seconds ago and had no copy yet failed the restore of the whole cluster | It is omitted for 10 s |

## Measurements

[The table of earlier figures](../measurements/earlier-figures.md#continuous-archive) has the results. The rest of this section concerns the first design, which added 2 to 4% to the cluster's CPU time beside the branch job. No idle machine was available. Alternating 20 s with and without the
follower showed nothing, because the cluster's CPU time varied from 56 to 97 s without it. The follower works for half of each 5 s, so the figures instead compare
the samples of 100 ms in which it wrote with the others. That misses any cost that arises later, and a busy machine raises the branch job's own cost.

Neither of the two runs was clean. In the first, at least five jobs no longer found their fork, about 16 s after its creation with a TTL of 12 s. The cause of that delay
was not found. In the second, 503 jobs were refused while the machine's load rose to 186.

## 40,000 tenants on overloaded cores

Without writes, the log nodes used 0.10 to 0.12 cores with a follower, and 0.10 without one. The follower used 0.03 to 0.21 cores while it checked its copies in SeaweedFS.
Its first backup took 371 s to a directory and 455 s to SeaweedFS.

Then 300 tenants wrote, on a machine with a load average of 100 to 150. In both such runs with a follower, statements failed with `unavailable`.
In the first, the storage nodes were over 10 s behind the log. The second had these phases of 20 s:

| Phase | Commits per second | Failed statements |
|---|---|---|
| Twice without a follower, at a load average of 110 | 671, 692 | 0, 0 |
| Twice with one, at 145 | 213, 207 | 113, 220 |
| After it was killed, at 145 | 370 | 2 |

The log's leader considered itself slow and handed over about every 10 s, also after the follower had ended. A new leader checks every segment before it delivers records,
and each new term makes the follower list all tenants. That is the likely cause, but the follower's share in it was not isolated. On 8 reserved cores, the same data and load
had one leader and no failure. A change cursor that survives a change of leader would remove the listings.
