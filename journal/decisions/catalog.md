# The catalog

None of the alternatives below was built; the sizes are arithmetic.

## IDs that carry information

A timeline's ID is the LSN of its fork. That needs no allocator, never repeats, orders ancestors before
descendants, and lets a retention snapshot at LSN `L` say "I know every timeline up to `L`". A tenant's ID
contains its partition, so tokens and storage nodes route without the directory, and the controller stays off
every data path.

## Snapshots without a pause

The state includes up to a million branches and the backlog. Cloning a million entries takes hundreds of
milliseconds, against a 20 ms commit limit, and copy-on-write per tenant still stalls on the hot tenant. All maps
are therefore persistent B-trees (`imbl`): a snapshot, a long listing and a retention snapshot each work on an
O(1) clone off the apply path.

## Where a database's size lives

A fork at an old LSN needs the size as of that LSN, and a fork must not ask a storage node. The first idea was to
let SQLite read it from its header, but then the catalog cannot compute truncation tombstones or exact usage. The
catalog keeps the size at each commit that changed it. The same entry holds an opaque engine tag, which SQLite
uses to recognize branches with the same schema.

## A wrong first rule for retention

The first rule was "positions from `min(cutoff, head)` on are retained". It fails for a quiet branch in a busy
tenant: its head is far below the cutoff, a reader opens it, a writer commits, and the reader's position is at
once outside the retained set. A position must be retained until the commit that *superseded* it leaves the
window. Recording every commit would do that, but three days of one commit a second is 26 MB per branch. So the
cutoff moves only at epoch boundaries, 64 per retention period, and a timeline records only its first commit of
each epoch. The cost is up to 1.6% more history.

## The backlog is in the state machine

Records that storage has not flushed could stay in the WAL, referenced by index. Then one idle tenant or one dead
storage node pins the WAL of every partition on the node, and a spill mechanism is needed as well. Keeping them in
the catalog makes the Raft snapshot the spill, and makes the refusal of a tenant with too large a backlog
deterministic. The cost is memory, bounded by half the node's budget, and snapshots that contain page data.

A leader may delay such a write but never refuses it by itself. An earlier attempt of the same request could still
be in the log; the client would take the refusal as "not applied", retry under a new ID, and be told that the
head had moved, by its own commit.

## Retries

Remembering every request for a fixed window would hold 2.4 million outcomes at 40,000 records a second for one
minute. Instead each client tells the catalog below which sequence number it has stopped retrying, so the table
holds only requests in flight.

## The size of an idle branch

With a million idle branches a log replica grew by 548 B per branch, against a target of 512 B for all roles. By arithmetic, 411 B
of that was the catalog: a 224 B timeline, a 32 B name, and three B-tree entries in half-full leaves. Allocating the head and the
written pages only at the first commit, and using thin string pointers, takes the timeline to 160 B and the name index from 55 B
to about 40 B per entry.

## The override could have corrupted data

The operator override continues from the longest surviving log. As first built, that did more than lose the last commits. Storage
nodes might already hold them; new commits would reuse their LSNs and be ignored as duplicates, so reads would mix two histories with
valid checksums. On the controller, a reused tenant ID would have handed a lost tenant's data to a new one. We found this by reading
the code, not from a test. The override now appends a marker entry. On it, every counter jumps, and every branch moves to a new
timeline at its surviving head, which hides the lost versions with the ordinary fork rule and leaves them to garbage collection.
