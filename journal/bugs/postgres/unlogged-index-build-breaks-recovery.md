# An index build on an unlogged table left a branch that could not recover

Found by a model tester of PostgreSQL instances.

## How it showed

Forks, and the branch itself after its owner was killed, failed with `could not create file "base/5/16392": File exists`. No later commit could be read.

## Cause

PostgreSQL creates an index's init fork after its main fork, and a persist can fall between the two. Recovery removes only the main forks whose init fork exists
before the replay, and afterwards copies each init fork with `O_EXCL`.

## Fix

The library repeats the server's removal after the replay, from a resource manager's cleanup callback. That also covers further segments and forks of the relation,
instances without a zygote, and existing positions.

## Test

`recovery::recover_a_persist_during_an_unlogged_index_build` in `tests/system/postgres/` failed before the fix. `former_recovery.rs` starts such positions of add4b200.

## Cost

Each recovery that replays WAL lists the database directories once or twice more. That was not timed.
