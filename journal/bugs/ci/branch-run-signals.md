# `branch run` swallowed or doubled signals

**Found by** a model tester of users' workflows. With a terminal as standard input, `kill -INT` did not reach the command. With redirected
input, one Ctrl-C reached it twice. Under `nohup`, a hangup killed it.

**Cause.** The runner guessed a SIGINT's sender from its standard input. Its handler for SIGHUP replaced the inherited `SIG_IGN`, and `exec`
resets a handled signal to its default action.

**Fix.** It forwards every SIGINT except one whose `si_code` is `SI_KERNEL` while the command shares its process group. It restores
`SIG_IGN` for SIGHUP in the child.

An inherited `SIG_IGN` for SIGINT is still replaced, also in `up` and `node`. A shell script sets it for every background job, and the
manual says that SIGINT stops these commands, so `pagefork up & kill -INT $!` must keep working.

A `kill` of the whole process group reaches the command twice, as under `timeout --foreground`. Its `siginfo_t` equals that of a `kill` of the runner
alone. A process group of its own would take the terminal from the command, or from the rest of its pipeline.

**Tests.** `branch_run::deliver_each_interrupt_once` and `keep_hangup_ignored_under_nohup` in the `operations` tests.

**Cost.** Two dependencies, `signal-hook` and `signal-hook-tokio`, because Tokio's handlers drop the `siginfo_t`.
