# A slow leader hands over

## The problem

A degraded log leader cost more than a dead one. On 484 machines, one whose host withheld 60% of its time lost and regained its lease seven times in one term, and
failed 14 of 16 loaders. A model tester's audit measured gaps of 4 to 10 s at 25% packet loss, and a median commit of 547 ms instead of 15 at +100 ms, against 0.7 s for a kill.
`openraft`'s leader never steps down, and its followers campaign only after 475 ms without any message.

## Options

| Option | Verdict |
|---|---|
| Sum the time without a lease, and transfer above a limit | Reasoned. It misses +100 ms, where the lease never lapses, and cannot tell a slow leader from slow followers or a slow network |
| The followers depose the leader | Reasoned. A follower that overrides the others' leases needs the longest log, while the leader keeps appending. The leader's entries in flight would end as unknown outcomes |
| Measure the followers' links only on suspicion | Reasoned. It saves 11 small requests a second for each peer, but adds round trips over the bad link, and the return of the preferred member needs the same measurements |
| **Every voter probes every other, and the leader compares** | Chosen. A leader that receives responses has current reports. One that receives none sends no heartbeats either, because `openraft` keeps one in flight, so its followers elect |

The transfer need not arrive. It stops the leader's heartbeats, and the leader starts no election for 2 s, so the followers elect one of themselves within 0.6 s.

A sample runs from its scheduled tick, not from the probe's sending. Otherwise a throttled node would measure only while it runs.

## What failed

| First attempt | Result | Change |
|---|---|---|
| The median of 15 samples | A leader at 25% loss was still leading after 2 s in the first seed tried | 6 of 15. A single stall must then last 500 ms, which is an election anyway |
| A former slow leader only reports its remembered latency, in periods that grow threefold | With a load that slows each leader, 16 and then 6 transfers in 150 s. The preferred member got the lead back, because its successor was as slow | The report also says that the latency is remembered, and the periods grow fourfold. The test allows 12 and then 3 |
| The successor's links to storage are ignored, and a group is handed over at most three times a period | A model tester cut both followers from storage, in real processes. The lead moved 8 times in 90 s, and each time a read stalled for 5 to 6.5 s | The leader first asks the successor, which adds a round trip to the times below |

## Results

Virtual milliseconds until another node leads, in 40 seeds each, with three voters and a proposal every 20 ms.

| Fault of the leader | Median | 90% | Longest |
|---|---|---|---|
| +50 ms each way | 680 | 740 | 760 |
| +100 ms | 720 | 780 | 820 |
| +160 ms | 780 | 840 | 860 |
| 25% loss each way | 1,220 | 1,860 | 2,060 |
| 15% loss | 1,260 | 1,740 | 2,180 |
| 10% loss | 1,340 | 2,040 | 2,920 |
| 5% loss | 1,740 | 4,520 | 6,700 |
| Runs for 10 of 100 ms | 740 | 820 | 880 |
| Runs for 100 of 250 ms | 1,220 | 1,360 | 1,400 |
| Runs for 200 of 500 ms | 1,140 | 1,440 | 1,720 |

The simulator answers every loss with a retransmission timeout. Linux often retransmits sooner, so a real lossy leader is less slow, and is found later.
The probes cost a simulated test 12% more CPU time, and raise an idle controller or log node from 1.3% to 2.0% of a core (development builds, one pair of runs each).
With real processes, a leader that was stopped for 120 of every 150 ms handed over once. The clients' longest gap was 0.18 s, and their median returned to 14 ms.

### More probes after a late response

A lossy leader is found only as fast as its probes are lost. The same simulation, 40 seeds each, gave these times in ms (median, 90%, longest). The last two rows count the transfers in 60 s while *all* nodes lose packets, in 6 seeds.

| Loss | 90 ms always | **30 ms after a late response** | 10 ms |
|---|---|---|---|
| 25% | 1,140, 1,740, 3,060 | 1,060, 1,460, 2,100 | 1,160, 1,640, 2,000 |
| 15% | 1,320, 1,820, 2,980 | 1,180, 1,680, 2,140 | 1,140, 1,640, 2,260 |
| 10% | 1,180, 2,000, 3,440 | 1,240, 1,640, 2,520 | 1,200, 1,820, 2,440 |
| 5% | 2,140, 3,640, 4,640 | 1,840, 3,440, 6,140 | 1,620, 2,160, 3,040 |
| 0.5% on all | 0 to 1 | 0 to 1 | 2 to 5 |
| 5% on all | 4 to 6 | 0 to 2 | 0 to 1 |

At 10 ms, one loss causes the next, and a healthy cluster with 0.5% loss keeps moving its leader.

## The rules in 0.2.0

Every 90 ms, each node sends a small probe to the other voters of its groups, and every 30 ms while a recent response was 150 ms late. A sample is the time from that tick until a response, so it includes
the link's delay, retransmissions, and the time in which either node did not run. A node's *latency* is the time within which a quorum responds,
over the last 15 samples. Followers report theirs to the leader.

| Rule | Reason |
|---|---|
| A leader hands over if 6 of its samples reach 50 ms, and four times what all but 2 samples of a healthy follower stay within | One stall below the election timeout does not count, nor does a delay that all nodes have |
| It then starts no election for 2 s | If the transfer is lost, the followers elect one of themselves |
| For the next 10 s it reports the latency that it had as leader, and is not preferred. That period grows fourfold with each repetition, up to 10 minutes | A load that makes every leader slow moves ever more rarely |
| The successor must not reach fewer of the partition's storage nodes. Asking it takes one round trip, or 1 s if one of them is silent | It would hand the group back |

These are the virtual times until another node leads, in 40 simulated runs each with three voters, without the question about storage nodes:

| The leader has | Median | Longest |
|---|---|---|
| 50 to 160 ms of delay each way | 0.7 to 0.8 s | 0.9 s |
| 10% to 25% packet loss each way | 1.2 to 1.3 s | 2.9 s |
| 5% packet loss | 1.7 s | 6.7 s |
| 10% to 40% of each period of 100 to 500 ms to run in | 0.7 to 1.2 s | 1.7 s |

## What stands in the way

- With loss, the slowest runs still miss the 2 s: detection takes 0.6 s or more, a successor's report must be recent, and the transfer itself is often lost.
  Each of those waits for TCP's retransmission, which takes 200 ms and doubles.
- With one of three voters down, the other two cannot tell which of them is slow.
- A fault only between the leader and its clients is invisible to the voters. Clients would have to report their latencies.
- A transfer drops the advisory write locks, like any change of leader, so a SQLite transaction that is open then can be overtaken.
