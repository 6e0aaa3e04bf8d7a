# Terminating a session during `migrate()` ended the Node.js process

**Found by** a model tester of the clients. The program caught the statement's error, and Node.js then exited on an unhandled rejection.

**Cause.** A terminated session also failed the final `PRAGMA foreign_keys=on`, [whose error the client does not handle](failed-batch-crashes-node-process.md).

**Fix.** That step is reported as skipped. The session runs no later statement that could depend on it.
Over a WebSocket, the fix's tester ended the process through the first step, `PRAGMA foreign_keys=off`, which is now skipped too.

**Test.** `terminations::skip_the_last_step_of_a_terminated_migration` and `skip_the_first_step_of_a_terminated_migration` in the Hrana tests failed without their fixes.
