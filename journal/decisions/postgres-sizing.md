# The size of a PostgreSQL instance

Memory and the idle timeout were options of the query node, so one production database made every fork of every tenant as large. A session that grew after its login could still end its instance.

## Where the settings are

| Option | Result |
|---|---|
| A file in the branch | Not built. A tenant could raise its own memory, and each fork of a large parent would be large |
| Fields of `TenantSettings` and `BranchInfo` | Not built. The first is in unversioned log entries and in the controller, and the second in every stored outcome of an idempotency key |
| **A sparse map in the catalog's tenant, with its own record and routes** | Chosen. `FindOwner` returns the result, so a login needs no further request |

A branch's `url` needs the default database. That name cannot change after the tenant's first commit, so each query node asks for it once.

A change does not restart an instance that has sessions, unless the caller asks for it. A change of a tenant would otherwise end the sessions of all its branches.

## A session that grows

| Option | Result |
|---|---|
| `RLIMIT_DATA` alone, as before | Two sessions at 60% each made the kernel kill one, and PostgreSQL then ends all |
| The node samples the memory, and terminates the largest backend | Not built. A backend fills 25 MB between two samples, and every instance would need a timer |
| A cgroup limit of twice the setting | Not built. The setting would no longer bound the instance |
| **The library counts `malloc` in shared memory** | Chosen. The allocation fails, which PostgreSQL handles as an ordinary error |

The first version missed dynamic shared memory, so one parallel hash join still ended its instance. It is now measured with `statfs`. Stacks and page tables are only estimated. An instance that starts without a zygote loads the library too late to replace `malloc`.

## Figures

Ranges of three runs of each command, with an optimized build at a load average of 110 to 130 on 32 cores. The cost of counting `malloc` was not measured by itself.

| Command | Time |
|---|---|
| `branch instance --restart` | 0.35 to 0.48 s |
| `tenant create`, without and with `--database` | 0.34 to 0.53 s, and 0.85 to 1.67 s |
| `tenant sessions` on PostgreSQL, with no session and with 90 | 20 to 37 ms, and 99 to 316 ms |
| `branch logs` on SQLite, with no entry and with 200 | 30 to 47 ms, and 32 to 55 ms |
