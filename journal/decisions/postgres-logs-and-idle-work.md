# PostgreSQL logs, autovacuum and memory

## Where logs are kept

| Option | Result |
|---|---|
| In the branch's files | Not built. Each error would be a write, a fork would show its parent's statements, and a killed instance could not record why |
| On the owner's disk | Not built. It needs its own quota and deletion rule |
| **In the memory of each node that ran the branch** | Chosen. It is bounded at 32 MiB of text, and a restart of the node loses it |

## Autovacuum with short sessions

The idle timeout equalled `autovacuum_naptime`, so each stop cancelled the worker that had just begun. The nap is now 45 s, and the stop
waits while the server accesses files. Asking `pg_stat_activity` lost, because that session would itself write to each stopping fork.
With an idle timeout below 45 s, autovacuum still needs a longer session.

## Logins near the memory limit

The 82nd session on a real schema exceeded the limit, which ended all sessions. A fixed session count cannot prevent that, because a session's
memory follows the schema. A login now reads the instance's anonymous and shared memory, and fails above 80%. The cgroup's total was rejected,
because page cache fills it. Sessions that grow after their login can still end the instance.

Without cgroups, the first version refused the 93rd idle session of a 1 GiB instance. The sum counted 9 MB for each, mostly pages shared with the
postmaster. Those now count once, also for the kill at the limit.

## Times

Single runs of an optimized build of commit 2549bae0, at a load average of 50 to 110 on 32 cores:

| Command | Small input | Large input |
|---|---|---|
| `branch logs` | 37 ms for 3 entries | 52 ms for 200 |
| A plain `ANALYZE` | 0.53 s for 50 tables, without a warning. A local server took 0.10 s | 18 s for 5,000, at the end of their import |
