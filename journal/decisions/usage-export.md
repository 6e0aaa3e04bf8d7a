# Usage for billing

## Problem

A model tester could not produce an invoice. `/v1/usage` had only current values. A deleted tenant's usage gave 404 at once. A restore counted its own 6 MB as written.
Nothing counted instance time or egress, or separated CI from production. The stored formats had none of those fields: the catalog kept only the four rate counters, the
counts of forks and commits, and written bytes.

## Design

The cluster keeps only cumulative totals, and a client stores the differences. History in the log would grow with tenants times intervals: 29 million records a month for 40,000 tenants and hourly lines.

| Question | Options | Choice |
|---|---|---|
| Storage over time | The exporter samples it. A fork that lives for seconds is then missed or billed for an hour, and an outage of the exporter loses the curve | The catalog integrates it whenever it changes, with the entry's time. It needs no entry for an idle tenant, and is exact |
| The throwaway part | Storage nodes do not know which timeline their bytes belong to | The catalog sums what live throwaway timelines were charged. Its invariant check recomputes that sum after each record of the random tests |
| Instance time and egress | New messages | Three more values for each kind of branch in the existing usage report. Log entries have no version, so they are a new struct, and `MoveStep::Activate` is a new variant |
| Where egress is counted | At the client's socket, which does not know the branch's kind, and would count a forwarded session on the wrong node | Where a result is produced |
| A purge | Delay it until an export has seen the tenant. A purge must not depend on a billing job | The partition keeps the totals for 35 days, and still adds late reports to them |
| The exporter's state | The previous file of lines. It lacks a tenant that moved during the listing, and its reader may remove it | A checkpoint with all totals and the interval's lines. Its conditional creation is the commit |

## Wrong guesses

- The first version advanced the integral before every command. The catalog's tests require that a rejected record changes no byte of the snapshot, so it now advances only when the storage changes.
- `storage_bytes` looked usable as it was. But it was measured only above 1/128 of the quota, which is 32 GiB by default, and corrected only by more than that. A small tenant would
  have been billed for every byte that it had ever written. The leader now measures each tenant above 1 MiB, in batches of 128: active ones every 30 s, and the others every 10 minutes,
  because history expires while a tenant is idle. For 40,000 tenants that is 67 segment statuses a second from each replica.

## Cost

A SQLite operation, a cursor step and each buffer of a PostgreSQL response take the tenant's quota lock once more. A commit costs the catalog one lookup of its timeline.

`perf` sampled the query node and the log node for 15 s, with a release build without LTO on a busy machine. The table has the counting functions' own share of the samples.
It omits what the compiler inlined into their callers, and no timing of the branch job was compared.

| Load, from four clients | Samples | Share |
|---|---|---|
| PostgreSQL, `SELECT 1` | 83,394 | 0.09% |
| SQLite on a throwaway fork, four reads for each update | 56,009 | 0.07% |

## Review

A second model opened data of d13ccc8, and ran two concurrent exporters through nine kills, kills of each log node, a deletion with an undelete, a purge and expiring forks.
The 29 files had no gap and no negative value, and the counts of commits and forks were exact.
