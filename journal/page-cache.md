# The query node's page cache

## Problem

A branch lives for ten seconds and reads perhaps a hundred pages, nearly all its parent's. If it starts cold,
every job pays a hundred storage round trips. Meanwhile the parent takes commits through other query nodes, and
a stale cached page is a wrong answer. Neon had exactly this bug: a prefetched page labelled with a later
position than it was known valid for.

## Options

These were compared by reasoning; only the last was built.

1. **Invalidate on change.** Key by `(timeline, page)` and drop entries when a commit arrives. Correct only if
   no notification is ever missed or reordered against an in-flight read, and useless for historical reads.
2. **A validity interval per entry**, extended as change lists arrive. Sound, but every commit has to touch or
   lazily revisit entries, and an in-flight read still has to be labelled carefully.
3. **Immutable keys.** Key by `(timeline, LSN, page)`, whose content never changes, and put the cleverness in
   choosing the key. A change index maps a read position to the oldest position known to have the same content:
   the last change to the page, or the fork point in the parent, or the start of what the node knows.

## Decision

Option 3. The cache is never invalidated, and a page is stored under the key computed before the read was
sent, so there is no race to get right. Each commit event names the head that it superseded; if that is not the
last head the node saw, the timeline's knowledge restarts there. Correctness rests on that one local comparison.
The log's change feed can therefore be lossy, unreplicated and bounded, and any part of the index can be
evicted. A property test drops and repeats events at random.

Two things fell out of it:

- The query node needs no ancestry request. It walks only through timelines whose fork it has seen.
- The key's LSN bounds the page's last change, so a read waits only for that LSN at the storage node, not for
  the snapshot's. Most reads never wait for ingest.

The feed is per tenant, not per branch, because a fresh fork needs its parent's changes, and a second round
trip to fetch them would cost more than the events do (about 20 bytes each).

## Known cost

A node that starts after a chain of branches was built does not know which pages each level wrote, so it caches
a shared page once per parent that it is read through.
