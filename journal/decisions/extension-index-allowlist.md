# Which indexes another version of SQLite may use

The extension runs in the program's SQLite, and shares its indexes with the query nodes' 3.55. A denylist of 406 lines tried to find the expressions
that format a real number. It could not be completed: of 20,000 rows that 3.40.1 wrote, lookups through Hrana missed 19,743 for the text of an untyped
column and 11,029 for `log10`. With 3.46 they missed 5 for `json_extract`. FTS5 matched a deleted real number.

## Decision

Another version may use only the expressions of an allowlist, and may not write to a full-text table. The release archive has the query nodes' version as
`libsqlite3.so.0`, with which none of those lookups missed. The extension refuses to load below 3.40.1, which removed its fallbacks for missing functions.

| Option | Verdict |
|---|---|
| Refuse every expression and partial index | It breaks `lower(email)` and `WHERE deleted_at IS NULL`, which Django and Rails programs use |
| Parse with the `sqlite3-parser` crate | Not built. Its README lists "Do not panic while parsing" as open, and its tree of a tenant's SQL would be uncharged memory on a shared node. An allowlist needs no grammar, because it refuses every unknown token |
| Allow arithmetic on numeric columns | Not allowed. Such a column can hold text, whose numeric prefix each version parses itself |
| Operands between two logical operators need one kind: text, numeric or untyped | Chosen. SQLite then applies no conversion |

## Real literals

Each count is of 200,000 random numbers with at most 15 digits, compared with Python's correctly rounded result.

| Decimals | Parsed differently by 3.40.1 | By 3.46.0 | By 3.55.0 |
|---|---|---|---|
| 1 to 4 | 0 | 0 | 0 |
| 5 | 0 | 25 | 0 |
| 6 | 60 | 67 | 0 |

The first rule allowed 15 digits, which was wrong: 3.55 formats 7 to 9% of those numbers with 17 digits, and a comparison with a text column formats its literal.
With at most 12 digits and 4 decimals, all three versions parsed and formatted all 800,000 numbers alike.

## Full-text writes

| Option | Verdict |
|---|---|
| Refuse the root page, as for an index | It would also refuse searches, which are safe |
| Compare the list of segments with SQL before and after | It parses the schema twice for each commit, and a `rebuild` can leave that list unchanged |
| Check whether the client wrote a page of that list | Chosen. It reads one path of a B-tree for FTS5, and a small table for FTS3 and FTS4 |

`VACUUM` and `auto_vacuum` can write those pages without changing the index, and are refused too.

## What remains

The version number does not describe a build. Debian's `LIKE` never matches a blob, so a partial index with `LIKE` differs if a text column holds one. Refusing `LIKE`
would refuse Django's `startswith` conditions, and two such libraries disagree about a local file too.

## Review

A row that precedes `ADD COLUMN v REAL DEFAULT 47.389208` stores no value. 3.40.1 parsed that default differently, missed the row's entry in a plain index, and reported
corruption. A default now follows the rule for real literals, also in `CREATE TABLE`, because the schema does not show which columns were added later.
The column `t.'price'` also passed as a literal. Only `STRICT` keeps blobs out of a text column, and Django's tables lack it, so the rule for `LIKE` stays.
