# `POST /sql` ignored `authToken`, and returned every user's rows

Found by a model tester of access control.

## Symptom

A query with an invalid JWT in `Authorization` and a token in its connection string returned all rows of a table with forced row security.

## Cause

The route never read that header, and a token's role has `BYPASSRLS`.

## Fix

The route refuses a request with a bearer token before it logs in.

## Tests

`tests/clients/neon-serverless.js`, which the `postgres` tests run.

## Cost

An application that sends `authToken` must remove it.
