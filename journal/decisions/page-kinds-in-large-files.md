# Telling B-tree pages from overflow pages in very large SQLite files

## Problem

[Erasure](sqlite-deleted-rows.md) took a page for a B-tree page if its first four bytes exceeded the page count. That fails for interior index pages from 2^25 pages on,
which is 128 GiB with the default page size. The known issue understated it: from 10 × 2^24 pages on it fails for index leaves, and from 13 × 2^24 (832 GiB) for table
leaves, so whole deleted rows could remain, as could the ends of those rows' overflow pages.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse files of 2^25 pages | A database of 200 GB with the default page size would stop working |
| Check that the page's cells and free space add up | A blob can have such bytes, and would then be zeroed |
| Use the pages that SQLite has read in the transaction | Its cache, and the extension's, hide reads |
| Walk all interior pages in each commit | About 1 GB of reads for 200 GB, by estimate |
| Search the trees for the page's first key, and walk them only if that fails | Chosen |

A page is erased only once a chain of references from a root in the schema reaches it. The search needs no knowledge of an index's definition. It follows each child
whose two bounds differ from the key in another column or direction, under both `BINARY` and `NOCASE`, and prefers paths with few such children.

The check of sizes only avoids searches. They happen for a written page that is ambiguous, adds up, and has stale bytes or long rows. Imports walk all interior pages once.

## Cost

A file below 2^25 pages pays nothing. In a larger one, a commit reads each of its written pages once more, and a search reads the schema and a few paths of each tree.
An index with an application's collation, or a blob that imitates a B-tree page, can make a commit read all interior pages. So can `RTRIM`, UTF-16 with `NOCASE`, or both
built-in collations in one index. No file of that size with real content was timed.

## Tests

The tests extend a small file with pages to which nothing refers. `large_files::` in the engine's tests deletes rows, and stores and overwrites such a blob.
`erase_a_very_large_file_like_a_small_one` compares every page with the small file's, and checks that only an application's collation causes the full walk.
The REST upload calls the same function, and was not run at that size.
