# Restarts with a new /dev/shm

## Problem

Log nodes A, B and C replicate a partition, and C is down. B stops cleanly and starts in a new container, without its high-water mark. It acts as after a reboot,
and the partition waits for C. **That is still so.** The manual says to mount the host's `/dev/shm`.

## Options

None was built.

| Option | Why not |
|---|---|
| A clean-shutdown record in the data directory | A copy of a stopped node has that record, and a stopped node is when copies are made |
| B keeps its mark, and also leaves a copy with A | B can restart on its own mark while A is cut off, and commit with C. If B's disk then returns to the copy and C stops, A vouches for it, and the commit is lost. A and B see exactly what they see in the harmless case |
| B moves its mark to A, and must fetch it before it takes part again | Safe, because the mark exists once. But B cannot know whether its `/dev/shm` will survive, so every installation pays. After C, B and A have stopped in that order, B and C could no longer serve without A, as they can today |
| Another directory, such as `/run` | A new container replaces that too |

Evidence that survives the container must be on its host or on a peer. The host costs nothing, and the peer only exchanges one outage for another.
