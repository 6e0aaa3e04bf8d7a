# Verifying a replica whose disk may be old

Four bugs showed that each of the three ways in which a restarted replica became trusted was unsafe. The earlier argument
([replication.md](replication.md#rejoin-safety)) considered only quorums that had already formed, in one fixed membership, on one machine per
replica. This one also covers quorums that are still forming, membership changes, and a replica that has run on two machines.

**Invariant:** a replica whose disk may be old counts in no quorum until the current membership has bounded all that it ever acknowledged.

**Assumption:** in each membership, only a minority of the voters' disks is lost, rolled back or corrupt. A replica that the group itself
erased is not among them. Crashes, pauses and delays are unbounded.

## The rule

A *generation* numbers the runs of a replica that can have forgotten something. Each replica stores in its WAL the highest generation
that it knows of every replica. This is the crash vector of diskless recovery protocols.

1. An unverified replica collects statuses. The membership of the longest log is the candidate for the current one. **Every** voter of it must
   respond, and a quorum must still hold its replica. If any does not, the nodes of the member list must respond too.
   A verified quorum suffices instead, with [a fence that ends the term](../bugs/replication/minority-reboot-stops-five-replicas.md).
2. A node that erases a replica keeps a *tombstone*: the log ID of the committed membership that allowed it. If a voter's address reports a
   tombstone beyond the longest log, the membership is obsolete, and the replica waits.
3. The replica takes the next generation, and every voter that holds its replica syncs that number.
4. It collects the statuses again. Its *fence* is the highest term and log ID of both rounds. It adopts that term, votes for no
   candidate whose log ends before the fence, and neither campaigns nor confirms reads until its own log has reached it.
5. Every vote request, append and snapshot carries the generations that its sender knew when its term began. The receiver stores the higher ones,
   and refuses the request if it knows a higher one itself. A leader raises a generation within its term only in step 3, which it takes part in,
   and only by one. A leader that cannot raise it ends its term. A sender discards the response if it knows a higher generation
   of the receiver than its request named.
6. A replica that hears of a higher generation of itself becomes unverified. A read names [every generation](../bugs/replication/superseded-leader-confirms-stale-read.md).

## Why it is safe

*The membership is current, or shares its quorums with the current one.* A change commits a joint entry on a quorum of the old voters. One of
them has a good disk or was erased by the group. It responds with the entry, so the longest log has a later membership, or with a tombstone.
By induction, no later change has left the joint phase, so every quorum includes a quorum of the voters that responded.

*The fence bounds each forgotten acknowledgement or vote that is ever counted.* Let K count one from replica A, together with a quorum. That
quorum contains another voter W with a good disk, which recorded A's generation in step 3.

- If W answered K before that, its status in step 4 shows the term or the entry.
- If W answered K afterwards, K's request named A's new generation. A term that began with that generation has no answer from an earlier one.
  So K raised it as a leader in step 3, and its status in step 1 showed every entry that A can have acknowledged.

*A copy that the high-water mark wrongly trusts completes no quorum.* The later run synced its generation on every voter before it answered
anything, and later voters received the number with their entries. Each quorum contains one of them with a good disk. As the receiver, it refuses a
request that names the old generation. As the sender, it names the new one, which the old copy refuses, or discards the response.

*A lower fence is as good.* A fence can name an unsynced entry that its only holder then loses, so a fenced replica keeps collecting statuses.
Any two consecutive rounds after step 3 serve as steps 1 and 4. One round would not: it can read a follower before an entry arrives, and the
leader after that has lost its disk.

A *learner* has counted in no quorum. It needs only a quorum of verified voters that includes the leader of the latest term. Otherwise a learner
that reboots while it replaces a dead voter would wait for that voter.

## The model

`crates/store/replication/src/fence/model.rs` searches every state of a small Raft with one joint membership change, tombstones, and disks that are
rolled back, emptied, or left on a first machine. It calls the real `compute_fence`. Steps 1 to 4 are one step in it, so the two rounds, and the
lowering of a fence, rest on the argument alone.

| Rule | Result |
|---|---|
| A verified quorum suffices (five voters) | A lost commit, and two leaders in one term |
| No tombstones | A lost commit |
| No generations | A lost commit after a return to the first machine, and another under a leader that has removed itself |
| The rule as first written, in which a leader could raise a generation by any amount | A lost commit |
| A sender counts every response | A lost commit, which needs three terms |
| The rule above | No violation in 19 scenarios with two terms and 2 with three, of up to 1.4 million states |

The fourth and fifth rows were holes in the argument. In the fourth, a removed leader misses generation 1, and takes an acknowledgement from the superseded disk, which has
forgotten a vote. That disk then rejoins with generation 2, and the leader, raising its number, completes a quorum with the acknowledgement. A leader that
has missed no generation holds no such acknowledgement. In the fifth, a candidate whose term began before a move is the only node of its quorum that
knows of the move, and still names the old generation.

## Options that lost

| Option (reasoned) | Why it lost |
|---|---|
| Every voter responds, without generations | Misses the copy on the first machine. Also misses a leader that has removed itself: it is no voter, and still counts acknowledgements |
| A restarted process asks a quorum for its last boot token | Needs the same stored state, does not reach later voters, and delays every restart |
| A verified quorum that includes the leader | A candidate counts votes too. A second objection, that two old copies would outvote a voter that missed both moves, [was wrong](../bugs/replication/minority-reboot-stops-five-replicas.md) |
| Every verification ends the term | An election per reboot of a follower, in every group of the node |
| A new replica ID after each reboot | Erases a good disk, and cannot recover from a power loss of a majority |
| Generations in the identity file | A full disk on one voter would block the others. The WAL has preallocated space |
| `Origin::Removed` alone as the tombstone | A member that was removed, added again and then rolled back would block its peers for ever |
| The member list always responds | A controller takes the list from its own disk, so an old one names nodes that are gone |

## Costs and limits

- A rebooted voter waits for an absent one unless the others are a verified quorum, which among three they never are.
- Step 3 was later [relaxed](../bugs/replication/unwritable-voter-blocks-reboot.md) for a voter that cannot write its WAL, and the member list of step 1 [got other sources](../bugs/replication/erased-tombstone-revives-old-log.md).
- A request to a follower carries one number per replica of the group that has ever rebooted, former ones too: about 11 bytes each.
- The WAL has a new record, and the identity file has version 2. Both old forms are read.
- A virtual machine that is reverted together with its memory continues the same generation, and looks like a paused one. No peer can tell.
