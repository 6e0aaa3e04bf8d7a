# One failed read of the cached cluster map stopped a cluster

**Found by** the simulator: seed 1864 of mode `faults` at 066e05e, one of two failures in 5,000 seeds.

**Symptom.** After a power loss of all nodes, with one controller's and one log node's disk emptied, the controllers waited for ever, although every fault had ended.

**Cause.** A second log node got an I/O error for its cached map as it started, ignored the file, and waited for a controller to send one.
The controllers waited for the maps of a majority of the log nodes.

**Fix.** A node that has no map reads the file again after each failed heartbeat.

**Test.** `use_a_cached_map_whose_first_read_failed` in `crates/testing/simulator/tests/faults/cached_maps.rs`.
