# An import lost an early SIGTERM

**Found by** a model tester of the connectors. It ran the whole script and committed.

**Cause.** Each step created a new listener.

**Fix.** One listener serves all steps, and a pending signal precedes the next step.

**Test.** `signals::tests::start_no_step_after_a_signal`.

**Cost.** None was measured.
