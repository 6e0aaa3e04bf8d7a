# Why a repair reached an eighth of its limit

## Problem

After [the loss of a failure domain](../measurements/production-shape.md#the-whole-shape), 48 storage nodes restored 153 GB in 190 s. Their repair limit allows 24 s. The last 300 segments took 50 s.
That run had no profile, so both causes below come from reading the code, and were then reproduced in virtual time.

## The last 50 s

A move gives up its slot after 120 s, and continued only after the leader's next scan, which comes every 60 s. A copy that ended after 130 s was therefore listed after 180 s.
The move now returns to the end of the queue. Putting it first was rejected, because moves that cannot finish would then keep their slots.

`moves::finish_a_slow_move_as_soon_as_its_copy_is_complete` failed before, with a copy of 135 s.

## The first 140 s

A repaired byte costs three bytes of bulk work: it is read, written and read back. At the minimum rate of 64 MiB/s, the 153 GB need 143 s on 48 nodes.
Bulk work drops to that rate when light tenants' reads are slow, and needs 8 s without slow reads to leave it. The storage machines lost 10% of their time to their hosts,
and a lower rate prevents none of those stalls.

A unit test runs bulk work on a disk with a cap, beside 1,000 reads a second and random stalls of 15 ms. Each cell has the used part of the disk, and the part of the reads that bulk work delayed by over 8 ms.

| Disk, MiB/s | Stalls a second | Before | Tolerating the stalls of an idle disk | **Also reacting to sustained slow reads** |
|---|---|---|---|---|
| 100 | 0.1 | 87%; 0.1% | 91%; 1.7% | 91%; 1.0% |
| 100 | 1 | 64%; 0 | 83%; 3.1% | 88%; 0.8% |
| 100 | 3 | 64%; 0 | 77%; 5.1% | 84%; 0.5% |
| 200 | 0.1 | 85%; 0 | 91%; 1.7% | 91%; 1.7% |
| 200 | 1 | 32%; 0 | 76%; 2.4% | 65%; 1.8% |
| 200 | 3 | 32%; 0 | 74%; 4.7% | 68%; 2.0% |

The node now measures how often reads are slow while its disk is idle, and tolerates that frequency with a margin. That alone reacted too late to a disk that is really full.
A stall delays only the reads that began before its end, so a slow read that began after another one ended lowers the rate at once.

**The cost is in the last column:** on a host that stalls, bulk work now reaches the disk's cap, and delays up to 2% of the reads. A node without stalls behaves as before.
`bench noisy-neighbor` was not run again. Two metrics now show the limit and its reductions.

## Not done

- A node that is never idle cannot measure its stalls, and keeps its last estimate.
- A copy still waits for each 512 KiB before it requests the next, with four copies on a node.
- Placement is by hash, so one node receives more large segments than the mean, and ends last.
