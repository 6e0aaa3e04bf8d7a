# `tenant sessions` omitted the extension's connections

**Found by** a model tester of access control. Writers got `SQLITE_BUSY`, and the list of sessions was empty.

**Cause.** Only Hrana streams were registered.

**Fix.** Each socket of the extension is listed, without a statement. A termination closes it, and the extension reconnects for its next transaction.

**Still open.** An upload through `PUT B/database` is not listed.

**Test.** `drivers::list_and_terminate_a_lock_holder` in the extension tests failed without the fix.
