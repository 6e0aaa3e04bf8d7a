# In SQLite 3.39, an interrupted `COMMIT` commits

**Found by** a model tester of [the interruptions after a failed `RELEASE`](extension-repeated-release-loses-writes.md). The writes since that failure were stored.

**Cause.** SQLite checks for an interruption at a jump, and that version's `COMMIT` has none. Below 3.39 the extension sets no trace callback.

**Still open,** below the tested versions: `extension_interrupted_commit_applies.py` in `tests/known_issues`.

| Option that lost | Reason |
|---|---|
| `sqlite3_interrupt` instead of the progress handler | 066e05e did that. It stored the same writes, and reported success |
| Refuse to load | It stops every program with an older SQLite, although few commit with `RELEASE` |

**Later.** [extension-index-allowlist.md](../../decisions/extension-index-allowlist.md) decides what was open here.
