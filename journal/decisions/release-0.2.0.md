# The checks of release 0.2.0

## The dependency audit

CI reaches only package registries, and the RustSec database is a Git repository. The package lists of PyPI and npm, Debian and conda-forge showed no copy of it, and the
registry refused `npm audit` with 405. So `.ci/run` checks what needs no database, and a GitHub workflow passes the database to the same script. **That workflow has never run;** only `actionlint` has read it.

| Option | Result |
|---|---|
| `cargo-deny` alone | It finds yanked crates only in its check of advisories, which needs a clone of the database |
| A copy of the database in the repository | Not built. It would pass for ever on old data |
| **`cargo-deny` for licenses, bans and sources, and `cargo-audit` for yanked crates and advisories** | `cargo-audit` accepts an empty database. Both come from conda-forge, and the check takes about 3 s |

The script failed, as it must, with each of the yanked `bytes` 0.5.2, the banned `openssl-sys`, `option-ext` under the MPL, and, given the database, the vulnerable `smallvec` 0.6.13.

It ran once against the database of 2027-01-01 (4aa6f0f0, 1,729 advisories), on 509 crates. None was vulnerable, unsound or yanked, so none was updated. `chrono`, which only `object_store` uses, is
unmaintained (RUSTSEC-2026-0543). That is a warning. The npm packages are only linters and test clients, and are not audited. Neither is the C code inside crates, such as SQLite.

## Pinned layouts

Rolling upgrades are promised from this release on, and CI builds one binary. A field that is added to a request passes all its tests.

| Option | Result |
|---|---|
| Expected bytes for each message | Not built. There are 172 requests, many private to their crates, and nothing would show that the list is complete |
| A schema traced through `serde` at run time | Not built. It needs the same list, and misses the types inside opaque payloads, such as a forwarded transaction |
| **The source text of every type that derives both `serde` traits** | About 1,000 lines in `tests/releases/layouts.txt`, which `cargo xtask tidy` checks without building the product. A rename needs an edit of that file |

It refused a field added to `ReadPages`, and accepted [the next release of the rolling upgrade's test](rolling-upgrades.patch), which adds a request, a variant and an extension.

The same listing showed that only one message, `ForwardedTransaction`, had changed since 59a1088b, and no stored type. The protocol version therefore rose to 14, and the formats stayed.
`tests/releases/0.2.0` was written by a build with 305a51d3's code. No serialized type changed after it.

## Installation outside the checkout

Each binary ran with an empty environment, in a directory outside any checkout, on 8 cores of its own. The builds precede the release's last commits, which did not change the build scripts.

| Installed from | `pagefork demo` | `pagefork demo --engine postgres` |
|---|---|---|
| `cargo install --locked --git file://... pagefork` | 330 of 330 jobs verified | 32 of 32 |
| The archive of `scripts/build-release.sh`, with that binary in `PAGEFORK_BINARY` | 330 of 330 | 32 of 32 |
| The archive of `scripts/build-release.sh`, with profile-guided optimization. This one ran on shared cores | 330 of 330 | 32 of 32 |

Both archives' checksums matched, and the system's `sqlite3` loaded their extension. The optimized one has 36 MB. It took 108 minutes on a saturated machine, with conda-forge's `llvm-profdata` 22.1.2.

The first run of the demo shared its cores with a load average of 107, and verified only 37 of 330 jobs. The demo scales TTLs by 0.07, so slow jobs outlived their forks. No answer was wrong, and it exited with 0.

The archive has no `CHANGELOG.md` and no journal, so the manual's links to them lead nowhere in it.

## The changelog

It had 14,000 words, with about 200 rows of upgrade steps in the order of their fixes. Its entry now has about 700. The steps are in `docs/operations/upgrading.md`: those for everybody as a numbered list,
and the others merged by what triggers them. The fixes that need no step are only in this journal and in Git.
