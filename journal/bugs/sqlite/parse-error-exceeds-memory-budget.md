# An invalid request's error took seven times its size

Found by a model tester of access control.

## Symptom

Four bodies with a string of 16 MB in place of an array took a node with a budget of 512 MiB to about 1,000 MiB. On `POST /sql`, each also blocked a worker thread for up to 1.3 s, and got an error of 112 MB.

## Cause

serde quotes and escapes an unexpected string in full. Hrana counted operations only after parsing all, and `POST /sql` parsed on the main runtime.

## Fix

`parse_request_json` stops formatting an error after 300 characters. Hrana counts operations while it parses. `POST /sql` parses on the SQL executor, at its tenant's cost.

## Tests

The unit tests of `request_json.rs` and `hrana/src/request.rs`, and `tests/clients/neon-serverless.js`.

## Cost

The parsed form of a valid request with very many operations is still not charged.
