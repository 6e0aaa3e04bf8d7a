# PostgreSQL extensions

Of five public schemas one imported, because pgvector, PostGIS and `pg_stat_statements` need a superuser to create them.

## Who runs the script

| Option | Result |
|---|---|
| Run `CREATE EXTENSION` as the superuser, and then change the owner | Not built. It needs its own rules for `CASCADE`, updates and new schemas, and edits of two catalogs |
| `extension_control_path` | Not built. Only version 18 has it |
| **Show a sandbox the control file with `trusted = true`** | Chosen. PostgreSQL's own rules apply. It costs one mount for each extension, and a restart of the node after a package changes |

These scripts were not written for a hostile schema, so the library refuses a tenant's functions and relations while one runs.
That does not stop SQL injection. A reading of PostGIS 3.3's scripts found two places for it: `postgis_topology` concatenates the session's
`search_path` into a statement, and the update scripts edit a function's definition with a regular expression. Neither was exploited.
`postgis_topology` therefore left the default list, and PostGIS has no updates.

## Preloading `pg_stat_statements`

| Option | Result |
|---|---|
| **On every instance, with tracking off until the database has the extension** | Chosen. A zygote initializes the hash table once, and other sessions pay one catalog lookup |
| Once a file in the branch records the extension | Not built. It needs a restart of the instance, and the server's command is chosen before the volume is readable |
| Only on branches without a TTL | Built first. The view failed on the other branches, which also needed a zygote of their own |

## Times

Three new forks each, with an unoptimized node at a load average of 70 on 32 cores: `CREATE EXTENSION postgis` took 1.3 to 1.6 s, and
`vector` 98 to 233 ms. The effect of the mounts and the preloading on an instance's start was not measured.

## The system call filter

More native code now parses a tenant's input, so the sandbox has a seccomp filter. A list of refused calls lost, because it misses new calls
and the x32 ABI. The filter is installed before `execve`, and a zygote's clones inherit it, so no start waits for it. The price is that
it must permit `mount`, new namespaces other than user namespaces, and `setresuid`, which only the loss of capabilities then prevents. The first list lacked `getuid`, and
`initdb` failed. ARM64 was neither compiled nor run.
