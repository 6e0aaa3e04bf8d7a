# Detached branches

**Problem.** A token for a masked fork read the original rows at its fork point, and a fork of that fork still had them in `pg_stats`.

## Where the copy starts

| Option | Result |
|---|---|
| A fork whose first commit discards every page | Its fork point stays readable, and it retains the parent's pages |
| A fork of `main` at LSN 0 | After a reset or a deletion of `main`, no branch has that position |
| **A timeline without a parent** | Chosen. Storage and backups already accept several roots, and a PostgreSQL instance initializes an empty volume |

The import fills a temporary root with a TTL, and the result is a fork of it that records no parent. So the name never denotes a partial copy, and a killed
command leaves nothing permanent.

## Who copies

The client does, with the code of `export` and `import`, which already removes deleted values and keeps owners, grants and locales. A query node would need
scratch space of twice the database, a sandbox for `pg_dump`, and a job that outlives its request. The costs of this choice are that the data crosses the network, and that the
REST API has only the steps.
