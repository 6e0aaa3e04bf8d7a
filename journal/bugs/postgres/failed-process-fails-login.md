# A killed or paused process failed the next login

Found by model testers of instances. A clone that was killed before it had a volume gave `Broken pipe`, and a paused one no answer in 40 s. A login right after a backend's crash got `57P03`.

## Cause

A start had a fallback only until its clone had answered. An instance gave out leases until its last process had exited.

## Fix

A login starts another instance if the process ends without any output, and repeats itself if the server refuses it and then exits. A process that has not begun its program gets `SIGCONT` every second.
A deadline for the start lost, because a quota or a busy machine delays a healthy process as long.

## Test

`zygote_faults::start_a_fork_whose_clone_is_killed_or_paused` and `log_in_right_after_the_crash_of_a_backend` in `tests/system/postgres`. The first signals the clones that the older fault test spares.

## Cost and limits

A login to a running server that cannot accept it waits 10 s for its error.
