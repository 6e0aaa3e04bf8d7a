# Comparing replicas

## Problem

Three replicas of a segment consume the same records, but flush, merge and collect on their own. Their files never have
the same bytes, and after a collection they do not even hold the same versions. Block checksums show that a file is as it
was written. They cannot show that a replica skipped a record or collected a version that is still needed.

## Options

Only the last was built. The costs of the others are reasoned, not measured.

| Option | Why not |
|---|---|
| Hash the layer files, or the stored versions | Differs between correct replicas |
| A running hash of the applied records | Cheap, but says nothing about merging and collection, where the risk is |
| Hash every page at every retained position | Positions times pages: 150,000 branches of one 65,536-page segment are 10 billion page reads per replica |
| Hash only the versions that each timeline wrote | Depends on which versions collection has kept and relabelled |
| **Digest differences between neighbouring positions** | Chosen |

## The choice

The digest of a position is the sum of the checksums of its nonzero pages. Because it is a sum, the difference between two
positions of a timeline involves only the pages that changed between them, and any superset of those gives the same
value. Each replica takes its own superset from its indexes, in one scan, and reads those pages through the ordinary read
path. The work follows the number of stored versions and not the number of branches times pages.

A chain of differences starts at the empty root, or at a fork point whose parent is deleted. That fork point is digested
whole, once for all its siblings. A tenant with very many such fork points is the expensive case.

The positions come from one retention snapshot, and the LSN to wait for is read after it. A replica that has meanwhile
collected a position answers "not retained", which is skipped. A range without changed pages is still read at both ends:
otherwise a replica that had collected a deleted branch would answer 0 and disagree with one that had not.

The test makes a real replica diverge by sending it an empty commit under the LSN of the tenant's next one. All its block
and page checksums stay valid. The comparison names that replica, also after the branch is deleted and the difference is
visible only through a child.

A mismatch is reported and not repaired: it means a bug, and the evidence is worth more than the automation.

## On many nodes

On [48 storage nodes](../measurements/production-shape.md#what-stands-in-the-way), only 13 were reading. A response checked eight segments at a time and took their results in order, so one large segment held up the next ones.

It now runs two segments for each storage node, in any order, and at most four checks on one node. It starts segments for 20 s instead of 5, because nodes become idle while it waits for the last ones.
The cursor still names a prefix, so the API is unchanged. A response covers one log partition, and so one cell.
