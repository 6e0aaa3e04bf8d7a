# Idempotency keys

## Problem

Five bugs had one origin: a key's outcome was a successful record's response, kept without a bound in one tenant. The rule is now that a key has one
outcome for ten minutes, and that a request is refused before it applies if its outcome cannot be kept.

| Part | Decision | Bug |
|---|---|---|
| Refusals | Final ones are outcomes | [Refused retry](../bugs/replication/refused-retry-applies-later.md) |
| Location | The partition, so that outcomes survive a purge. The controller for drains | [Applied twice](../bugs/branches/idempotency-key-applies-twice.md) |
| Imports | The commit carries the key | [Repeated import](../bugs/import-export/repeated-import-reports-failure.md) |
| Memory | Encoded outcomes, counted against a limit | [Log memory](../bugs/branches/idempotency-keys-exhaust-log-memory.md) |
| Upgrades | Outcomes are migrated, and former hashes accepted | [Upgrade](../bugs/branches/upgrade-breaks-idempotent-fork.md) |

## Options

All were reasoned about, not measured. Keeping every key in the controller would put it on the path of forks, which must work without it. Choosing a key's
partition by the tenant's name would need a transaction across partitions.
