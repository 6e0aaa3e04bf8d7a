# The size of a PostgreSQL instance

Memory and the idle timeout were options of the query node, so one production database made every fork of every tenant as large.

## Where the settings are

| Option | Result |
|---|---|
| A file in the branch | Not built. A tenant could raise its own memory, and each fork of a large parent would be large |
| Fields of `TenantSettings` and `BranchInfo` | Not built. The first is in unversioned log entries and in the controller, and the second in every stored outcome of an idempotency key |
| **A sparse map in the catalog's tenant, with its own record and routes** | Chosen. `FindOwner` returns the result, so a login needs no further request |

A change does not restart an instance that has sessions, unless the caller asks for it. A change of a tenant would otherwise end the sessions of all its branches.

## The port from ae7a9c49

| Part of that commit | Decision |
|---|---|
| One restore step with every branch's settings, which limited a tenant to 2,048 configured branches | Replaced. A branch's settings are an extension of its timeline's description, so they have no limit of their own |
| A memory limit in each `Program` | Replaced by one in the request for a sandbox. A prepared sandbox had the node's default size of `/tmp` whatever its program's limit, so only sandboxes with the default limit are prepared now |
| 1,279 slots for commits | Needed again. Today's shared memory had 255, so the first commit of a later session ended the instance. The test with 300 sessions found it |
| A default database for each tenant | Not ported. It added a lookup to the response of every fork, and `branch url --database` already selects one |
| Branch logs for SQLite, and the crate that shared them | Not ported. They format a line for each failed statement on the request path |

`tenant sessions` asks each instance for its `pg_stat_activity`, so the relay keeps no statement text.
