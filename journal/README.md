# Journal

Each entry records a problem, the options that were tried with their figures, and the choice. An entry describes the code
at the time of its writing. The [manual](../README.md#documentation) describes it today.

## Decisions

### The log and the catalog

- [Replication: library, WAL and rejoin safety](decisions/replication.md)
- [Wire format and transport](decisions/wire-format.md)
- [The time of a log entry](decisions/entry-time.md)
- [The recovery override without a timer](decisions/forced-recovery.md)
- [Cut links, and the return of a leader](decisions/cut-links.md)
- [A slow leader hands over](decisions/slow-leaders.md)
- [What the slowest forks and commits wait for](decisions/log-stalls.md)
- [Batches and pacing](decisions/batches-and-pacing.md)
- [What requests to the log wait for, and who paces them](decisions/sender-pacing.md)
- [Page writes in a tenant's events](decisions/writes-in-events.md)
- [Taking bulk bytes off the log](decisions/direct-chunks.md)
- [Staging pages while their transaction runs](decisions/early-staging.md)
- [Erasing purged tenants from the log nodes](decisions/log-erasure.md)
- [The catalog](decisions/catalog.md)
- [Dividing the catalog without changing its snapshot](decisions/catalog-modules.md)
- [Idempotency keys](decisions/idempotency.md)
- [Moving tenants between log partitions](decisions/tenant-moves.md)

### Storage

- [Version lookup](decisions/version-lookup.md)
- [When a delta becomes an image](decisions/delta-chains.md)
- [One file for many segments](decisions/shared-layer-files.md)
- [How a page read waits for the disk](decisions/disk-reads.md)
- [Garbage collection](decisions/garbage-collection.md)
- [Garbage collection whose cost follows change](decisions/collection-cost-follows-change.md)
- [Merging less while forks live for minutes](decisions/lazy-merges.md)
- [Keeping a storage node within its memory budget](decisions/storage-memory.md)
- [One ledger of a storage node's disk space](decisions/storage-space-ledger.md)
- [Full disks](decisions/full-disks.md)
- [Repairing many small segments](decisions/batched-repair.md)
- [Why a repair reached an eighth of its limit](decisions/repair-and-stalls.md)
- [Verifying a replica whose disk may be old](decisions/replica-generations.md)
- [Comparing replicas](decisions/replica-verification.md)

### The controller and placement

- [The controller, and starting a cluster](decisions/controller.md)
- [The controllers' overload ends with its cause](decisions/controller-overload.md)
- [Bounding each node's work in a large cluster](decisions/cells.md)
- [Moving segments and partitions](decisions/rebalancing.md)
- [Home nodes](decisions/home-nodes.md)
- [Placement by delay](decisions/placement-by-delay.md)

### Quotas, isolation and overload

- [Quotas and fairness on the log](decisions/quotas.md)
- [Isolating tenants on a storage node](decisions/storage-isolation.md)
- [Isolating tenants on a query node](decisions/sql-isolation.md)
- [Two classes of threads, and as few latency threads as the load needs](decisions/thread-classes.md)
- [Bulk work beside quiet requests, and overload](decisions/bulk-interference.md)
- [Admission in an overload](decisions/overload-admission.md)
- [One memory account for a query node](decisions/query-memory-account.md)
- [The CPU budget of a query node](decisions/query-cpu-budget.md)
- [Which panics end a query node](decisions/panics.md)

### The SQLite request path

- [The SQLite VFS and the connection pool](decisions/sqlite-vfs.md)
- [Where SQLite runs](decisions/sql-execution.md)
- [Where SQL runs on a query node](decisions/sql-threads.md)
- [Running SQL on the thread that read the request](decisions/query-event-loops.md)
- [Event loops that share one I/O driver](decisions/shared-event-loops.md)
- [The request path of the branch job](decisions/request-path.md)
- [A leaner SQLite request path](decisions/lean-request-path.md)
- [Group commit](decisions/group-commit.md)
- [Contended writes](decisions/contended-writes.md)
- [The query node's page cache](decisions/page-cache.md)
- [Cache misses, and why the SQLite job stops beside idle cores](decisions/cache-misses.md)
- [The page cache after a large commit](decisions/cache-after-large-commits.md)
- [Reading a cold SQLite database in batches](decisions/cold-reads.md)

### SQLite's behavior and clients

- [Where a session differed from a SQLite connection](decisions/sqlite-equivalence.md)
- [Deleted rows in a branch's bytes](decisions/sqlite-deleted-rows.md)
- [Freeing SQLite pages without copying them](decisions/sqlite-freed-pages.md)
- [The kinds of pages in very large SQLite files](decisions/page-kinds-in-large-files.md)
- [Hrana batons: where an HTTP stream lives](decisions/hrana-batons.md)
- [What `close` may discard](decisions/hrana-closing-pipelines.md)
- [Keeping the sessions of the Rust and Python clients](decisions/hrana-session-urls.md)
- [The loadable SQLite extension](decisions/sqlite-extension.md)
- [Which indexes another version of SQLite may use](decisions/extension-index-allowlist.md)

### PostgreSQL's files

- [The page file system and its mount](decisions/page-file-system.md)
- [Fewer FUSE requests for PostgreSQL](decisions/postgres-data-path.md)
- [PostgreSQL's file operations as requests in shared memory](decisions/postgres-file-requests.md)
- [Full-page writes in PostgreSQL](decisions/postgres-full-page-writes.md)
- [Forks of a running PostgreSQL server](decisions/postgres-forks.md)
- [The output of `initdb` as a shared base image](decisions/postgres-base-image.md)
- [Fewer file requests and storage reads for a PostgreSQL job](decisions/postgres-preloading.md)
- [Relcache files without a stored format](decisions/postgres-relcache-files.md)
- [Storing unlogged tables as logged ones](decisions/unlogged-tables.md)
- [Pauses and outages that emptied unlogged tables](decisions/postgres-outages-keep-unlogged-tables.md)

### PostgreSQL's instances

- [Confining stock PostgreSQL](decisions/postgres-sandbox.md)
- [Cloning PostgreSQL instances from a zygote](decisions/postgres-zygotes.md)
- [The crates of the PostgreSQL library](decisions/postgres-library-crates.md)
- [The cost of a PostgreSQL instance's lifecycle](decisions/postgres-lifecycle.md)
- [The cost of a PostgreSQL instance's processes](decisions/postgres-process-costs.md)
- [Idle cores beside waiting backends, and the kernel's cost of an instance](decisions/postgres-kernel-costs.md)
- [What a PostgreSQL tenant costs before and between its statements](decisions/postgres-idle-costs.md)
- [PostgreSQL logs, autovacuum and memory](decisions/postgres-logs-and-idle-work.md)
- [The size of a PostgreSQL instance](decisions/postgres-sizing.md)
- [Branch ownership](decisions/branch-ownership.md)
- [When a PostgreSQL branch changes its owner](decisions/node-leases.md)
- [Keeping a deposed PostgreSQL owner from answering](decisions/postgres-stale-reads.md)
- [The PostgreSQL relay](decisions/postgres-relay.md)
- [Queued page writes, reading ahead and later persists](decisions/postgres-write-queue.md)
- [The transaction pooler](decisions/postgres-pooling.md)

### PostgreSQL's features

- [Passwords of PostgreSQL roles](decisions/postgres-role-logins.md)
- [Protection epochs decide which branches a password opens](decisions/protection-epochs.md)
- [PostgreSQL extensions](decisions/postgres-extensions.md)
- [Indexes on a machine with another libc or ICU](decisions/postgres-collations.md)
- [What a failed check does after a change of libraries](decisions/collation-checks-invalidate.md)
- [Schema changes in a PostgreSQL branch's history](decisions/postgres-schema-history.md)
- [Logical replication out of a branch](decisions/logical-replication.md)
- [Major upgrades of PostgreSQL](decisions/major-upgrades.md)
- [Neon's API](decisions/neon-api.md)

### Branches, CI and the console

- [Only a branch that has had a TTL since its creation is a throwaway](decisions/throwaway-branches.md)
- [Millions of restorable branches in one tenant](decisions/deleted-branches.md)
- [Detached branches](decisions/detached-branches.md)
- [Pinned forks](decisions/pinned-forks.md)
- [Setup keys](decisions/setup-keys.md)
- [Nested runs and the list of tokens](decisions/nested-runs.md)
- [Comparing branches](decisions/branch-diff.md)
- [Loading a large branch tree in the console](decisions/console.md)

### Import and export

- [Import and export of SQLite files](decisions/import-export.md)
- [A SQLite import decides by the schema](decisions/import-checks-by-schema.md)
- [Deleted values in exports and uploads](decisions/export-without-deleted-values.md)
- [Atomic PostgreSQL imports that keep a dump's meaning](decisions/postgres-import.md)
- [A PostgreSQL import keeps the locale and the settings](decisions/postgres-import-locale-and-settings.md)
- [Importing a live PostgreSQL database](decisions/live-import.md)

### Backups

- [Backups](decisions/backup.md)
- [Checking a backup against its source, at a cost that follows change](decisions/backup-digests.md)
- [Tokens, encryption and erasure in backups](decisions/backup-tokens-encryption-erasure.md)
- [A continuous archive](decisions/continuous-archive.md)
- [Forced recovery together with backups and quotas](decisions/recovery-with-backups-and-quotas.md)

### Security and monitoring

- [Tokens and tenant names](decisions/tokens.md)
- [Named admin tokens and audited reads](decisions/admin-tokens.md)
- [Key rotation](decisions/key-rotation.md)
- [Replacing the join secret](decisions/join-secret-rotation.md)
- [Audit log](decisions/audit-log.md)
- [Metrics, alerts and sessions](decisions/monitoring.md)
- [Dividing a request's time between stages](decisions/stage-timings.md)
- [Usage for billing](decisions/usage-export.md)

### Releases and formats

- [Keeping the stored formats of a release readable](decisions/release-formats.md)
- [Changing the catalog's rules and snapshot](decisions/catalog-versions.md)
- [Stored fields without a new format version](decisions/stored-extensions.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [The checks of release 0.2.0](decisions/release-0.2.0.md)
- [Profile-guided optimization of the release archive](decisions/release-build.md)
- [Builds without `.cargo/config.toml`](decisions/cargo-install.md)
- [The work that followed add4b200](decisions/unreleased-work.md)

### Tests and the repository

- [The layout of the repository](decisions/layout.md)
- [Test tiers](decisions/test-tiers.md)
- [The cluster simulator](decisions/simulator.md)
- [Fuzzing the decoders](decisions/fuzzing.md)
- [How the branch job checks every answer](decisions/benchmark-model.md)

## Measurements and audits

### The SQLite job on one machine

- [The baseline](measurements/baseline.md)
- [Where the branch job's CPU goes](measurements/branch-job-cost.md)
- [The log's cost and latency in the branch job](measurements/log-cost.md)
- [What a page read costs a storage node](measurements/storage-read-cost.md)
- [The load generator's cost, and the counts per job](measurements/load-generator.md)
- [The branch job on inputs that nobody tuned for](measurements/untuned-inputs.md)
- [The branch job after batching and zygotes](measurements/batching-and-zygotes.md)
- [What the correctness fixes cost the branch job](measurements/cost-of-correctness-fixes.md)
- [What admission, the space ledger and the new collection cost](measurements/cost-of-scaling-fixes.md)
- [What the fixes after add4b200 cost](measurements/cost-of-durability-fixes.md)
- [The SQLite branch job with sender pacing, the hot branch and a bulk load](measurements/sqlite-job-with-sender-pacing.md)
- [The SQLite branch job with prefetching, on the standard data](measurements/sqlite-job-with-prefetching.md)
- [Both branch jobs at full length, on 0.2.0](measurements/release-0.2.0.md)
- [Full-length runs of the noisy-neighbor benchmark](measurements/noisy-neighbor-runs.md)
- [The figures of earlier commits](measurements/earlier-figures.md)

### PostgreSQL on one machine

- [Measuring PostgreSQL beside its peers, and where its time goes](measurements/postgres-benchmarks.md)
- [Pagefork beside Neon, template databases and file copies](measurements/peers.md)
- [The cost of starting a PostgreSQL instance](measurements/postgres-start-time.md)
- [The PostgreSQL branch job without FUSE](measurements/postgres-job-without-fuse.md)
- [The PostgreSQL branch job at 200 jobs a second](measurements/postgres-job-at-200.md)
- [The PostgreSQL branch job with the standard tenants, depth and lifetimes](measurements/postgres-job-with-standard-lifetimes.md)
- [Seven attempts at 200 PostgreSQL jobs a second, and the recovery after an overload](measurements/postgres-job-variants.md)

### Separate machines

- [The branch job on separate machines](measurements/separate-machines.md)
- [Scaling out with home nodes and batches](measurements/scale-out.md)
- [The largest runs](measurements/largest-runs.md)
- [Where the main job's time goes at full size, at 427a936c](measurements/full-size-427a936c.md)
- [Placement by delay on separate machines](measurements/placement-on-machines.md)
- [The user's shape on separate machines](measurements/production-shape.md)
- [The user's shape, repeated](measurements/production-shape-repeated.md)
- [The SQLite job on 12 to 100 small machines](measurements/rate-against-machines.md)
- [How many machines 3 TB need](measurements/sizing.md)

### Audits and reviews

- [The independent audit](measurements/audit.md)
- [An audit of forwarded writes, leader handovers and file requests together](measurements/audit-of-new-paths.md)
- [An audit of writes in events, early staging, the pooler, pinned forks and upgrades](measurements/audit-of-pooling-and-upgrades.md)
- [The audit of 0.2.0](measurements/audit-of-0.2.0.md)
- [A review of the tests that changed after add4b200](measurements/changed-tests-review.md)
- [Simulator seeds after group commit, batching and tenant moves](measurements/seeds-after-tenant-moves.md)
- [Why the inherent limits cannot be fixed](measurements/inherent-limits.md)
- [Where tenants' data is on disk](measurements/data-locations.md)
- [Known failures of similar systems](measurements/known-failures.md)

## Bugs

[bugs/](bugs/README.md) has a report for each bug, by area, and lists the open ones.
