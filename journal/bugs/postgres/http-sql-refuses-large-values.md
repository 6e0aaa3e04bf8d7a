# `POST /sql` refused values and requests of 7 MB

Found by a model tester of applications.

## Symptom

An idle node refused to return a `bytea` of 7 MB that it had stored, and to insert 450 embeddings.

## Cause

It reserved seven bytes for each byte of a row, and 96 for each comma of a request, also inside a string.

## Fix

A row is charged by its escaped length once it has arrived. Only commas outside strings count.

## Tests

`tests/clients/neon-serverless.js`, and the unit test of `postgres_http/request.rs`.

## Cost

One more pass over each row.
