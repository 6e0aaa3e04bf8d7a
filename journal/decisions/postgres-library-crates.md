# The crates of the PostgreSQL library

## Problem

The library inside PostgreSQL had 5,000 handwritten lines in one crate, which a build script compiled with bare `rustc`. So it could have no dependency.
It declared its own constants and structures of libc, shared two files with `pagefork-volume` through `#[path]`, and had no unit test, because a test
executable lacks the server's symbols. The faster data path was about to add a protocol that needed all three.

## Options

| Option | Result |
|---|---|
| An artifact dependency on a `cdylib` | Not in stable Cargo. Features are also unified, and each major version needs its own build |
| Bare `rustc` for each crate, with `--extern` | Only reasoned about. The script would have to find and build `libc`, which has a build script of its own |
| Cargo within the build script, with one target directory | Not tried. Its lock would serialize the four builds |
| Cargo within the build script, with a directory for each version | Chosen |

There are four crates: `instance-memory` (safe, and shared with the node), `postgres-bindings`, `postgres-runtime` and `postgres-library`.
The plan had three, but both the runtime and the hooks need the bindings.

## Result

The library for version 18 exports the same symbols and needs the same shared libraries as before. It grew from 605 to 610 kB.
`cargo install --git` of a small program with this build script built all four libraries, and the workspace builds with `--offline`.
The inner Cargo uses `Cargo.lock` even if the outer one ignores it, so it may then download a version of `libc` or `cc` itself.
Its directories take 91 MB for each profile, instead of 2.4 MB.
