# `POST /sql` reported a refusal for a statement that had committed

Found by a model tester of PostgreSQL's clients.

## Symptom

A procedure deleted rows, committed, and returned 20 MB. The client got the error for exhausted request memory, which normally means that nothing was stored.

## Cause

The route assumed that nothing commits before its own `Sync` or `COMMIT`. `CALL` and `DO` can commit before their result or notice arrives.

## Fix

The node's own error during a statement has the code `08007`, unless the statement begins with a keyword that cannot commit. A leading comment thus gives the cautious answer.

## Tests

`tests/clients/neon-serverless.js`, which the `postgres` tests run.

## Cost

The oversized result of a query with a leading comment is reported as an unknown outcome, with the cause in `detail`.
