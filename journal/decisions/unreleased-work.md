# The work that followed add4b200

Commit ae7a9c49 holds a tree that was never released, because one of its tests failed in CI. Its separate commits, among them cb94a2c3 and the last one, 6a79830a, are lost.
It has a connection pooler, a continuous archive, encrypted backups, Neon's API, rolling upgrades, the rotation of the join secret, and speed work.

Model testers meanwhile found 180 bugs in add4b200, and had seen none of that code. It was therefore merged with `git merge -s ours`, which keeps it in the history without applying it.
Its bug fixes are ported one at a time, and the bugs that it recorded in code that add4b200 shares are among the known issues. `tests/releases/add4b20` comes from it.
