# SIGQUIT killed `branch run`

**Found by** a model tester. After Ctrl-\, the fork stayed until its TTL ended.

**Cause.** The runner handled only SIGINT, SIGTERM and SIGHUP.

**Fix.** It forwards SIGQUIT too, unless the terminal has already sent it to the command. An ignored SIGQUIT, as in a shell's background job, stays ignored in the command.

**Tests.** `forward_signals_and_delete_fork`, `deliver_each_interrupt_once` and `keep_sigquit_ignored` in `tests/system/api/operations`.
