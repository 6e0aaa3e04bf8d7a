# The layout of the repository

**Problem.** There were 34 crates in one directory, and 587 journal entries in another. Most of the system tests were in the command line's crate, as 19 executables. Nothing checked
the direction of dependencies.

**Choice.** The crates are in six groups that follow the architecture. One script moved the files and rewrote the paths and links, while no other branch had open work.
`cargo xtask tidy` keeps the result.

**What counts as an import cycle.** The check reads each file's `use` declarations with `syn`, follows re-exports, and reports the strongly connected components. It found 37 before the cleanup.
Imports between a module and its own submodules do not count, because a type's methods are often spread over its submodules. A fully qualified path in an expression is not seen.

**What failed.** The benchmark tests first shared an executable with the deployment and crash tests. In that run, on a busy machine, disk operations took seconds, and three clusters lost their leaders
for over 10 s. Other programs were using the disk too, so the cause is not proven. The benchmark tests have their own executable again.
