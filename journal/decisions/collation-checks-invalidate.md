# What a failed check does after a change of libraries

## Problem

After a change of glibc or ICU, any failed check refused all connections. A check also fails for a replaced function, or for one that needs its
writer's settings, and only the former libraries could tell these cases apart. Each fix therefore skipped more constraints, and that gave
wrong answers: with `CHECK (get_key(word) < 'm' AND day::date > '2000-01-01')`, the cast skipped the check, but the planner used the first
conjunct and missed a row.

## Decision

A failed check withdraws what the planner relies on, and the branch starts.

| Result | Effect |
|---|---|
| A row violates a `CHECK`, or its evaluation fails | It becomes `NOT VALID`, with the constraints from which it is inherited. New rows must still satisfy it |
| An index cannot be rebuilt | It becomes invalid. If it enforces a key, its table also gets `CHECK (false) NOT VALID` |
| Rows have become duplicates of a key, or lie outside their partition | Connections are refused, as before. PostgreSQL has no state in which a bound is not trusted |
| A partition's key cannot be evaluated | The node logs a warning. Stock PostgreSQL checks no bound either |

The filters for functions that are not immutable and for casts through text are deleted. The cost is that a constraint whose rows need their writers' time zone
becomes `NOT VALID`. Pinning each tenant's libraries lost, because an upgrade of the operating system would stop every tenant.

## Keys

PostgreSQL still checks new rows against an invalid unique or exclusion index. In the former order that search can miss the stored key, and a review
inserted a duplicate without an error on versions 15 and 18. The added constraint stops inserts and updates of that table, and the tenant drops it after `REINDEX`.
Refusing connections lost, because the repair would need a node with the former libraries.
The test is `collations::accept_no_duplicate_into_an_index_that_was_not_rebuilt`.

## The unchecked partition on stock PostgreSQL

On 18.6, a table was partitioned by the range of a function that needs its session's `search_path`, with a bound at `m` and the row `ä`.
The server was restarted with its collation's locale compiled from `sv_SE` instead of `en_US`. A query by the key then found no row, and a scan found one.

## Another architecture

`char` is signed on x86-64 and unsigned on ARM64, which orders `pg_trgm`'s keys differently before version 18. The node appends `, unsigned char`
to the recorded versions where that applies, so no branch on x86-64 is rebuilt by the upgrade. The rebuild now includes extensions' operator classes and columns of type `"char"`.
The test edits the recorded versions; nothing was run on ARM64. A branch that last ran on ARM64 under an earlier release must start there once before it moves.
