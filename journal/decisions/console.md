# Loading a large branch tree in the console

## The problem

The console shows a tree of 50,000 to 150,000 branches. The API lists branches by name, and each page needs the previous
page's cursor, so the time is pages times round trip, plus 270 bytes a branch. A parent can come after its children: `main`
follows every `ci/...`.

## Options

1. **Ask the server for one node's children, and for search results.** Only reasoned about. It transfers the least, but needs
   an index by parent that every fork and deletion maintains, on the hottest write path, for a page that few people open. A
   chain of depth 1,000 would take 1,000 round trips to expand, and a substring search would still scan on the log leader.
2. **Load the whole list, and show it while it loads.** Chosen. Search and collapsing then need no request, and the same code
   serves tenants and deleted branches. The first request asks for 200 entries, in parallel with `main` and the selected
   branch. The tree is rebuilt only when the count has tripled, so all rebuilds together take linear time.

## Measurements

Time until 150,000 branches are complete: the median and range of five runs, with a dev build on a busy machine. The four
variants ran at the same time, through a proxy that rewrote `limit` and `Accept-Encoding`.

| Page | Encoding | 40 ms and 50 Mbit/s, emulated | Loopback |
|---|---|---|---|
| 1,000, as the API was | None | 16.9 s (15.9 to 18.7) | 4.3 s (3.6 to 4.6) |
| 1,000 | gzip | 9.1 s (8.3 to 10.6) | 3.3 s (3.1 to 7.1) |
| 5,000 | None | 10.9 s (10.2 to 11.0) | 2.6 s (1.6 to 4.3) |
| 5,000 | gzip | 2.9 s (2.7 to 3.4) | 2.5 s (2.1 to 3.8) |

Each change alone saves less than half, because round trips and bytes cost about the same. On loopback, gzip's effect is
within the noise. In a release build, a page of 5,000 shrinks from 1,383 to 82 KB at gzip's fastest level, and the query
node's CPU time for it goes from 8.8 to 9.2 ms. Sequential names compress better than real ones would.

The cost is that such a page is built on one of the query node's runtime threads, where a page of 1,000 takes 2.3 ms. That is
why the maximum is not higher and the default stays 1,000. Only the two list routes have the compression layer, so forks and
SQL do not pay for it, and no response that holds a token is compressed.

## SQL and diffs

| Option for SQL on PostgreSQL | Result |
|---|---|
| A REST route that returns rows as JSON | The query node would buffer rows of up to 1 GB, and need its own limits and cancellation. Not built |
| **The wire protocol in a WebSocket** | Chosen. The node relays 16 KiB at a time to its ordinary login, and the browser's client has about 150 lines |

| Option for the diff | Result |
|---|---|
| A port of the comparison to JavaScript | A second copy of the B-tree logic, and no REST route |
| The command's code, through the node's own TCP port | Its certificate need not name loopback |
| **The command's code, through in-process streams** | Chosen. The caller's token and quotas apply unchanged. It needed only a memory limit, and a limit of running comparisons |

Undoing a reset through **Undelete** still makes the restored copy the branch's parent. The catalog does not record which branch a restored timeline came from, so the dialog says so.

## What was wrong at first

- A selected branch that turned out to be deleted lost its row, and the selection moved to the next. Among expired CI branches
  that would repeat without end, with a rebuild each time. The row now stays, struck through, until the next refresh.
- The reset dialog said that a branch with a TTL loses its data permanently. The catalog keeps the replaced timeline until
  the branch expires, and the dialog now says so.
