# A killed template copy left a tenant without its data

**Found by** a model that reviewed the recorded limits. After SIGKILL of `tenant create --template`, the new tenant's `main` answered queries, and was empty.

**Cause.** The command filled `main` of a tenant that was already live.

**Fix.** `POST /v1/tenants` takes `initial_branch`, which the query node puts in place of `main` before it answers, also after a disconnect. The command fills that branch, and forks `main` from it at the end.
Keeping the tenant closed, as during a restore, lost, because a PostgreSQL copy needs sessions.

**Test.** `detached_copies::create_main_only_from_a_complete_template_copy`.

**Cost.** A new field, and seven more records. The new `main` has a fork point that contains the copy.

**Still open.** An empty `main` exists while the node handles the creation, and stays if that node fails then. The command reports that as an error, unless it was killed too.

**Regressions.** A model tester found that `initial_branch` expired with the default TTL, and that `max_branches=1` made the copy fail. The node now removes that TTL, and the command applies that quota at the end. The test has both cases.
