# Freeing SQLite pages without copying them

## Problem

`secure_delete` makes SQLite journal and zero each page that it frees. `DROP TABLE` of 205 MB therefore wrote 2.0 times that to the query node's temporary files, and took 1.0 s.

## Options

| Option | Verdict |
|---|---|
| Turn `secure_delete` off, and discard the freelist's new leaves at the commit | Not tried. The [erasure](sqlite-deleted-rows.md) relies on it to tell a freed page from a live one that a corrupt freelist names |
| Assume that a journaled page equals the snapshot's | Rejected. The pager's cache differs in the change counter and in erased free space, and SQLite silently ends a rollback at a record whose checksum is wrong |
| **Compare the page with the snapshot's, and store only its number and checksum if they are equal** | Chosen. SQLite has just read the page, so the comparison rarely needs a storage node. It begins at 512 KiB of journal, so small transactions pay nothing |

Dirty pages of zeros are a bitmap. A commit discards the 48 ranges of consecutive written pages that have the most zeros, and writes the freelist's trunks over them, so a contiguous table of any size is one range.
Other pages of zeros are images of about 40 bytes. The limit of 48 keeps the query nodes' change indexes short.

## Result

The same `DROP TABLE` takes 0.11 s and writes less than 0.005 times the table's size (one run, release build without LTO). The two changes were not timed separately; each removes one of the two copies.

## Costs

- SQLite still reads every page of the table, so the time grows with its size. 200 GB were not run.
- The journal keeps 8 bytes for each page, or 400 MB for 200 GB.
- A rollback reads the pages from the snapshot, and writes them to the dirty pages as before. If that read fails, SQLite ends the whole transaction, and nothing is committed.
