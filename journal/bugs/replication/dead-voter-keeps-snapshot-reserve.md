# A follower kept its snapshot reserve although the quorum needed it

**Found by** a model tester of [that reserve](backlog-fills-one-log-disk.md). No release had it.

**Symptom.** With one log node down, a follower with 17 MiB free refused every entry, so the partition stopped.

**Cause.** The leader counted the dead voter as one with space.

**Fix.** The reserve was reverted. Releasing it after 2 s without a commit (259ecf6) also ended the symptom, but could delay each commit by that time.
