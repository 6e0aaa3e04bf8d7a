# Dividing the catalog without changing its snapshot

**Problem.** The catalog had 45 files in nearly one directory, and those that held the state imported each other. Any file could change any of the 35 fields of `Tenant`.
Five tested the SQL engine, and a comparison such as `>= V4` did not say which of that version's eleven rules it meant.

| Question | Rejected | Chosen |
|---|---|---|
| How does the store learn what an engine needs? | New fields in `Commit` and `CreateTenant`. Entries have no version, so each would need another variant, and the old ones would still need decoding | `Engine::get_policy` derives a `TenantPolicy`, which also decodes a commit's tag into named fields |
| How does code test a rule? | A method beside each use, with a second list of the rules by version | One table in `rules.rs` defines the methods and documents the versions |
| How are the cycles broken? | Making every module a child of `tenant`. That would satisfy the check and change nothing | The types of the state are in files that do not import `Tenant` |
| How do the tenant's parts keep the format? | Nested structs alone. The encoding is positional, and the fields of one part come from different releases | `StoredTenant` has the flat order. Encoding a snapshot now clones each tenant, which shares its large maps |

**Check.** The 3,000 snapshots of `read_no_lost_commit_after_repeated_forced_recoveries` had the same hash before and after the change. The logs of
format versions 1 and 4 still replay to their own snapshots. The time of the extra clone was not measured.

**Not done.** Operations that span several parts, such as a purge, remain methods of `Tenant`. A `Timeline` still has public fields, and the fields of
`Retention` are visible in all of `retention/`.
