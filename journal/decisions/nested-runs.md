# Nested runs and the list of tokens

**Problem.** A pipeline migrates once and forks for each worker. A `fork` token could not fork its own fork, and the token inside
`branch run` could not fork at all, so such a pipeline needed a token for every branch.

## The token inside a run

| Option | Result |
|---|---|
| Pass the caller's token on | The command would reach every other job's forks, or with a tenant token `main` |
| A new ID for each run, with its creators in the token | The chain has 7 entries, and every record carries it. The CI token could not open a nested run's kept fork |
| The caller's ID, and access to every descendant of the run's fork | Each commit walks the ancestors, and the walk ends at a purged throwaway |
| The caller's ID, and the run's branch in each `Branch` | An idle timeline would exceed 144 bytes, and with it the allocator's 160-byte class |
| **The caller's ID, and a map from each fork to the run that created it** | Chosen. Any depth, one lookup for a `run` token, and none for other tokens. A purge adds two lookups in maps that are usually empty |

## Replaying older entries

A `fork` token's refused fork or reset is in the log, and must stay refused. A `RulesVersion` would have had to reach every permission check.
Entries encode a scope by its index and tokens by its name, so the old index became `LegacyFork` and the name `Fork` moved to a new index.
Existing tokens gain the permission, and old entries keep their effect.

## The list

The audit log has each token's creation, but it is bounded and needs the controller. The catalog therefore registers a token with one record.
No check of a token reads the list, so a forced recovery that loses an entry cannot change who has access. Tokens that share their creator's ID
are not registered, which keeps the branch job of a `fork` token free of the record.

A forced recovery moves every branch to a new timeline and purges the old one. The first version took that for the branch's end, so valid tokens left the list and runs
lost their forks. `keep_branch_references` now covers that move and a reset. The simulator sends branch records with `run` tokens, and checks the list after each change.
