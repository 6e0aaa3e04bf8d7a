# Unread errors of `POST /sql` exhausted a query node's memory

Found by a model tester of access control.

## Symptom

PostgreSQL quotes an invalid value in its error. Twenty unread responses of that kind took a node with a budget of 512 MiB to 1,115 MiB.

## Cause

Only a successful response kept its memory permit.

## Fix

An error of PostgreSQL takes the session's permit, and keeps it until the response has been sent. Its text stays whole.
The unread responses of diffs, session lists and forwarded requests have the same mistake, and are known issues.

## Tests

`tests/clients/neon-serverless.js`, which the `postgres` tests run.

## Cost

A tenant's unread errors can get its other requests refused, as its unread results do.
