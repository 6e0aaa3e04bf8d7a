# Only a branch that has had a TTL since its creation is a throwaway

**Problem.** A model tester of the console gave `main` a TTL of one minute. It vanished with the four timelines that its resets had replaced, although each
reset had promised three days to restore them. The catalog treated "has a TTL now" as "was never meant to be kept". So did a deletion, `replace`, a forced
recovery, the audit log, the command line's confirmation and the CI action.

**Decision.** A TTL records its origin: the branch's creation, a later update, or unknown. A renewal or reset keeps the origin, and removing the TTL or
protecting the branch forgets it. Only `Creation` makes a throwaway. The field fits the padding of `BranchState`, so a timeline keeps its 144 bytes.

| Option for existing data | Result |
|---|---|
| Every existing TTL makes a throwaway | Repeats the loss for each branch that already has an added TTL |
| None does | Safe, but every live job branch would be kept for three days and backed up |
| A TTL that ends exactly `ttl_seconds` after `created_at` does (chosen) | Exact for every TTL that was never renewed. The others are `Unknown` and stay restorable |

A Boolean was the first design. It would have made the CI action choose between refusing the pull request branches that it had renewed before the upgrade,
and accepting a formerly permanent branch. With three values it refuses only `update`. Backups do not record the origin, so a restored TTL is `Unknown` too.

A throwaway cannot be undeleted, so it never changes its name. That removed the scan of all live branches from the list of deleted ones.

**Tests.** `crates/store/catalog/tests/catalog/ttl.rs` runs the same history under the former and the current rules. The simulator's model checks `ttl_origin` in
every outcome, and undeletes expired branches.

**Review.** The catalog keeps the outcomes of idempotency keys in encoded form, and those in an earlier snapshot lacked the new field. For ten minutes after an
upgrade from format 3 or 4, a retried fork therefore got `Corrupt`. Each replayed outcome was also one byte larger, so a replay at the memory limit could refuse a
record that the earlier release had accepted. A snapshot's outcomes are now converted, and the new fields do not count against the limit. A random log of
6,000 entries from 94ad23a then replayed to that release's own snapshots; `versions.rs` in the catalog's tests keeps one of 480.
