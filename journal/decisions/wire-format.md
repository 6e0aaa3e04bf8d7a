# Wire format and transport

## Problem

One branch job makes about 30 lookups, 8 appends and a few page reads. At 5,000 jobs/s that is 200,000
internal requests a second, so the transport's cost per request matters as much as SQLite's.

## Options

The figures were measured with throwaway code on this kind of machine before the project began, as
requests per server CPU-second with 6 connections of 32 requests each.

| Option | Requests per CPU-second |
|---|---|
| gRPC (tonic), unary | 68,000 |
| gRPC, one bidirectional stream | 253,000 |
| Length-delimited frames, coalesced writes | 476,000 |
| The same with rustls | 286,000 |

## Decisions

- **Frames, coalesced.** A request is appended to a per-connection buffer, and one task writes whatever has
  accumulated. Callers therefore send one request per operation. We considered explicit batch messages for
  lookups and appends, and dropped them unbuilt: a lock wait inside a batch would hold up its neighbours, and
  the server has to batch across clients anyway (one Raft entry, one leadership confirmation).
- **postcard instead of protobuf**, which the first design named. Not measured. Messages are Rust enums with
  newtype IDs, the same types go into Raft entries and snapshots, and openraft's types already implement
  serde, so protobuf would have added a conversion layer for every message. The price is that postcard is
  positional: adding a field needs a new protocol or file version. Every connection and file carries one.
- **Pages bypass serde.** A commit's pages are one packed buffer. The log splits it by segment with slices, so
  a commit costs one allocation per replica, not one per page. The writer compresses an image once, and the
  six replicas store what it sent.
- **Mutual TLS from the start.** Nodes needed some proof of the join secret. Deriving one Ed25519 key from the
  secret and trusting only that key took less code than a challenge-response of our own, and it means that the
  baseline already pays for TLS.

## Yielding before a write

Coalescing did less than planned: Tokio runs a freshly woken task next, so the writer usually ran right after the first frame was queued.
It now yields once, which lets every ready task add its frame. Branch job at 600 jobs/s on 200 MB, all nodes on one busy machine, two
alternating runs each, counted over 5 s:

| | Write system calls | Context switches | Storage cores | Log cores | Query cores | p50 read |
|---|---|---|---|---|---|---|
| Before | 680,000; 675,000 | 310,000; 314,000 | 3.3; 3.6 | 3.2; 3.4 | 6.8; 7.7 | 6.8; 7.4 ms |
| After | 420,000; 416,000 | 237,000; 233,000 | 2.3; 2.4 | 3.1; 3.2 | 6.8; 7.0 | 7.6; 7.7 ms |
