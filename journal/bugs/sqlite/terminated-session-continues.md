# A terminated session kept its lock, or ran later statements

**Found by** a model tester of access control. Requests without a statement kept a terminated stream's lock for over 30 s. After a terminated statement,
the returned baton committed an `INSERT`.

**Cause.** Only a failing statement read the flag, every request restarted the idle timeout, and a portable baton did not carry the flag.

**Fix.** Each request first aborts a terminated stream's transaction. The next baton has no state from which another node could continue, and the node
drops the stream within a second. Until then, `ROLLBACK` succeeds.

**Still open.** A baton that was sent before the termination stays valid: that of a cursor outside a transaction, and that of a transaction which sends no
request until its stream expires. The latter continues after a rollback. `expect_failure_baton_of_a_cursor_continues_its_terminated_session` shows the former.

**Test.** The first two tests of `terminations.rs` in the Hrana tests failed without the fix.
