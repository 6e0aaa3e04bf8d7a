# The checks after a change of glibc or ICU skipped domains, and refused valid branches

**Found by** models that [tested suspected bugs](suspected-client-bugs.md) and the earlier fixes.

| Symptom | Cause | Fix |
|---|---|---|
| A value that violated its domain's constraint was served | Only constraints of tables were checked | Each value of the domain is checked, also in arrays, composites, ranges and other domains |
| A partition on text and a domain over an enum refused connections | No operator accepts that domain, so the deparsed bound did not parse | Both operands are cast to the enum |
| A renamed enum label in `IN` refused connections | `IN` counted as dependent on a library | It counts as equality |
| A table whose rows had two writers refused connections | All rows had to pass with one `search_path` | Each row may pass with either |

In a domain's constraint, `VALUE` has the collation of the base type, not the domain's own. The check does the same.

**Option that lost.** Casting each value to its domain again. An error would end the check at the first row, before the second `search_path` is tried.

**Tests.** `collations::check_domain_constraints` and `collations::accept_valid_constraints` in `tests/system/postgres`.

**Cost and limits.** More tables are scanned. A row that violates a checked constraint for another reason, such as a replaced function, a
third `search_path` or `lower()` of a renamed label, is still refused until it is corrected with the former versions.
[A later change](../../decisions/collation-checks-invalidate.md) ended that. Some constraints of domains [are skipped](domain-check-locks-out-valid-branch.md).
Only the former libraries could tell such a row from one that the change has made invalid, and the node does not have them. Accepting both would let the planner skip rows.
