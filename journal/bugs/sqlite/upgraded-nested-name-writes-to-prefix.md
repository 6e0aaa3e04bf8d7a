# A write for an old branch `a/b` reached `a`

The manual admitted it, and a model tester of the known issues reproduced it.

## Symptom

0.1.0 created `feature` and `feature/x`. After the upgrade, `@libsql/client` emptied `feature` through `/db/acme/feature%2Fx`.

## Cause

That client drops the last segment of a URL without a trailing slash, and the rule against nested names covers only new ones.

## Fix

While a live or restorable `a/b` exists, `/db/TENANT/a/v2/pipeline` is refused. That is the only HTTP endpoint that the client uses here, so version 3
and WebSockets keep working. `/db/TENANT/a~/` names `a` unambiguously, because no name ends with `/`. The error and the branch's `url` give that form. The
check reads the current names, so it covers restored backups too.

## Rejected options

Renaming `a/b` at the upgrade leaves its old URL pointing at `a`. Refusing every endpoint stops clients that never drop a segment.

## Tests

`nested_names::refuse_an_ambiguous_url_while_a_nested_name_exists` in the REST tests.

## Cost

Version 2 clients of such an `a` must change their URL. A query node's first version 2 request for any branch takes one more lookup. A name cannot gain a
nested one, so the answer is cached.
