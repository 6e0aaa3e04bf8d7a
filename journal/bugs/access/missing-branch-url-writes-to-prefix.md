# A write for a missing branch `a/b` reaches `a`

The manual admitted it, and a model tester of the known issues reproduced it. It is open.

## Symptom

`@libsql/client` runs a `DELETE` for `/db/acme/main/job-1`, which does not exist, on `main`.

## Cause

The client resolves `v2/pipeline` against its URL, which replaces the last segment.

## Why no fix exists

A recording server received the same bytes from version 0.18.0 for `/db/acme/main/`, `/db/acme/main/job-1` and `/db/acme/main%2Fjob-1`, and no other request:

```http
POST /db/acme/main/v2/pipeline HTTP/1.1
host: 127.0.0.1:PORT
connection: keep-alive
content-type: application/json
authorization: Bearer TOKEN
accept: */*
accept-language: *
sec-fetch-mode: cors
user-agent: node
accept-encoding: gzip, deflate
content-length: 124

{"requests":[{"type":"execute","stmt":{"sql":"DELETE FROM t","args":[],"named_args":[],"want_rows":true}},{"type":"close"}]}
```

The first is the documented URL of `main`, and must run. The others must fail. The server cannot ask for the difference either: a redirect resolves against the
request's URL, and `base_url` replaces the client's without revealing it.

## Rejected options

| Option | Why it lost |
|---|---|
| Require `/db/acme/main~/` on version 2 | It stops every existing JavaScript program, and `/db/acme/main~/job-1` still reaches `main` |
| Accept only `~` for a `/` in a name | It breaks working URLs, and this request contains neither form |
| Refuse `a` after a refused fork or a purge of `a/b` | Any `fork` token could stop the clients of `main` |

## What limits the harm

No URL of a live or restorable branch reaches another one, [also after an upgrade](../sqlite/upgraded-nested-name-writes-to-prefix.md). While `a` exists, `a/b` cannot be
created. The `url` that the API returns is safe without its trailing slash, and a token for one branch is refused by `a`.

## Tests

`tests/known_issues/missing_branch_url_writes_to_prefix.py`.
