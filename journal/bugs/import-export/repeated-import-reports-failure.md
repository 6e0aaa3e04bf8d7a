# A repeated import reported a failure

Found by a model tester of the fixes to SQLite.

## Symptom

A proxy repeated a `PUT` with its key, and the client got 409 for an import that had applied.

## Cause

The route ignored the key, so the second copy found a branch that was not empty.

## Fix

The import's commit carries the key, with the file's checksum in its hash. A repetition reads its body, and returns the first outcome, or 400 for another
file. A refusal before the upload is stored by a record of its own.

A plain `PUT` can need a second commit that erases free space, so its response is stored after that. If the node died in between, a repetition gets the
`outcome_unknown` of a failed erasure, which names the import's LSN and asks for `VACUUM`.

## Rejected options

Storing the outcome only afterwards lets a crash apply the key twice. Replaying without reading the body reports success for a file that was never imported.

## Tests

`idempotency::replay_an_import_and_its_refusal` in the REST tests.

## Cost

A repetition uploads the file again. An import computes one more checksum, and with a key takes a lookup and up to one more record.
