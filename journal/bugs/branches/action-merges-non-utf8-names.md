# The CI action gave two Git branches one database

**Found by** a model tester of users' workflows. `café` and `cafè` in Latin-1 got the same URL.

**Cause.** `jq --arg` replaces each invalid byte with U+FFFD. The same held for the input `parent`, and for a deletion.

**Fix.** The script refuses a `branch` or `parent` that `jq` does not return unchanged, before any request. Escaping the bytes lost:
the escaped name is itself a valid Git name, and so could name another pull request's branch.

**Test.** `action::refuse_names_that_are_not_utf8` in the `operations` tests.

**Cost.** Such a Git branch needs the default name, `pr-NUMBER`.
