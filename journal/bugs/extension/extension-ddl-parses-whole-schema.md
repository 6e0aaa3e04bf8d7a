# Each schema change through the extension parsed the schema twice

**Found by** a model tester of the lock and index fixes.
Beside 2,000 tables, 100 `CREATE TABLE` commits cost the query node 6.65 CPU seconds instead of 0.08. With 8,000 wide tables, one
took 3.1 s instead of 0.02 s. 50 connections to 500 tables cost twice the CPU time.

**Cause.** The node listed the version-dependent indexes at the commit, and again in the next transaction.

**Fix.** A successful commit keeps its list. The 100 commits then cost 3.85 CPU seconds in a development build.

**Cost.** One parse remains for each schema change and each new connection. It prevents
[wrong answers](extension-writes-stale-expression-index.md).

**Test.** None measures the time. `refuse_only_version_dependent_indexes` alternates schema changes of both connectors.
