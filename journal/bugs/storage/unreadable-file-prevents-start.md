# A corrupt inode kept a node from starting

**Found by** a model tester of durability.

**Symptom.** With the inode of a WAL segment zeroed, the node exited at every start, and after a power loss its peers waited for it. The same held for a manifest.

**Cause.** The error counted as an I/O error. Counting it as corruption is not enough, because ext4 can neither remove nor replace that name.

**Fix.** At the start, the node moves the other files of `raft`, `replication` or `layers` to a new directory, and gives the name to an empty file. The existing handling of corrupt files follows.
For a WAL segment it empties the `disk` file too, because an empty last segment would look like a shorter log. The old directory stays as `NAME.corrupt-*`.

**Rejected.** Doing so for `EIO`. A transient fault on most nodes would then need a forced recovery.

**Test.** `empty_only_the_corrupt_files_also_after_an_interruption` in `crates/tools/launcher/src/corrupt_inodes.rs`. It replaces the file system's verdict, which needs root to produce.

**Cost.** One `lstat` per file at each start.

**Not covered.** The node's `identity` file lies in the data directory itself, which can be a mount point. `tests/known_issues/unreadable_file_prevents_start.py` shows it, and its arguments show the fixed cases.
