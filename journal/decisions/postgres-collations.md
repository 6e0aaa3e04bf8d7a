# Indexes on a machine with another libc or ICU

## Problem

A branch runs on whichever query node takes it over. A B-tree on text is ordered by that node's glibc or ICU, and after a change of
order a lookup misses rows. PostgreSQL only warns, and records no version for `C.UTF-8`. This was found by reading, and the test
simulates it: it edits the recorded versions and redefines an indexed function.

## Options

| Option | Result |
|---|---|
| Refuse to start on other versions | No query node's operating system could ever be upgraded. Not built |
| Ask the server for the versions at each start | One more backend in the start of every fork. Not built |
| Read the versions once in the node | Wrong after a package upgrade under a running node. Not built |
| The postmaster prints them, the node compares them with a file and rebuilds | Chosen. An ordinary start loads one small library and reads one small file |

The rebuild is durable through WAL, but the file only when it is persisted. A crash between the two, followed by a move back, would
pair new indexes with the old versions. So the file is first persisted with a value that matches nothing.

A branch without the file is rebuilt only if PostgreSQL's record of ICU's version differs, so that forks of old positions
do not copy their indexes. A verification of its B-trees [finds some changes of glibc](../bugs/postgres/glibc-change-skips-unstarted-branch.md).

## Partition bounds and constraints

The planner trusts both, so a row that the new order puts outside its range partition would be missed. After the indexes, each such
table is scanned, and a violation fails the start as a duplicate in a unique index does. Moving the row would change the user's data.

`ALTER TABLE ... VALIDATE CONSTRAINT` would run the tenant's functions as the superuser, so the superuser only lists the queries, and the
tenant's role runs them in a read-only transaction. A constraint with a function that is not immutable is skipped: one that compares
with `now()` is violated on any machine, and would lock its owner out. Constraints of domains, which the planner does not use, were [added later](../bugs/postgres/icu-change-skips-domain-constraints.md).
