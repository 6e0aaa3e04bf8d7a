# Deleted values in exports and uploads

After all rows of a fork were deleted, its export held 24 of 200 indexed values in `sqlite_stat4`, and 400 full-text terms. A local database keeps the
same counts, also after `VACUUM`, because they are live rows. An exported file goes to people who have no token, so the command now removes them.

## Export

It downloads the pages, runs each full-text table's `optimize`, zeros the unused cells of R-trees, empties the samples, and runs `VACUUM INTO`.

| Attempt | Result |
|---|---|
| `optimize` alone | 48 of 4,000 random programs on an FTS4 table with a prefix index kept a deleted term. An incremental merge leaves one segment, which `optimize` skips. With a second reference to that segment, none did. FTS5 kept none in 12,000 |
| `rebuild` | Not built. It fails on a contentless table, and adds the rows that a partial index omits |
| `VACUUM` in place | Not built. It renumbers implicit rowids |
| Placeholders for the application's collations | Built and removed. `VACUUM` compares the keys of every index that is not `BINARY`. Such a database now has its free space zeroed instead |

Three runs each of a release build without LTO, to a tmpfs. The machine was busy, so the CPU time is the better measure.

| Database | `--raw` | Its CPU time | Default | Its CPU time |
|---|---|---|---|---|
| 1 MB | 64 to 65 ms | 0.03 to 0.04 s | 62 to 106 ms | 0.05 to 0.06 s |
| 490 MB | 1.7 to 2.0 s | 0.7 to 0.9 s | 3.9 to 5.3 s | 3.0 to 3.3 s |

## Upload

A `PUT` committed the file, and erased its free pages in a second commit, so the first position kept deleted rows. A page can precede its freelist entry, so
a stream cannot be erased. Refusing every file with free pages would have broken most uploads. The node now holds the upload in a transaction's spill file, under
the same disk limits, and commits once. It can then also refuse a corrupt freelist before it stores anything.

The cost is the file's size on the query node's disk. 490 MB took 8.4 to 9.7 s, and 6.9 to 14.5 s before, so the noise hides any difference.
`pagefork import` erases on the client, and still streams.

## Commits of the extension

A commit zeroed the leaves of each written trunk page that the former first trunk did not list. After an unchecked import, a later trunk could list a live page.
It now reads the earlier version of every written trunk, and zeros only leaves that are new. The extension also restores `secure_delete` after each statement that names it.

## Review

- The default export refused FTS3 and FTS4 tables with the application's tokenizer, or with a content view that calls its function. Registering substitutes needs their names,
  and does not help if the content table was dropped. The private copy's table now has a definition without these options during `optimize`.
- If a trunk listed a page twice, the earlier freelist had no known leaves. An extension commit that took one of the references then zeroed every leaf: 508 bytes of
  an old row, and 508 of the new one. Such a commit now erases nothing.
- On a full disk, the export failed and left no file. An upload got status 507, stored nothing, and released its space.
