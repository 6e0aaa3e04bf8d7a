# Suspected bugs of PostgreSQL tenants

Models recorded both from reading the code. Both repeated, and are fixed.

## URLs without `sslmode` behind a TLS proxy

A node with `--public-url https://...` and no certificate returned URLs without `sslmode`. libpq and the SDK then fall back to plaintext,
and send the token.

Such a URL now has `sslmode=verify-full`. A client whose API URL is `https://` also requires TLS for its own connections and for `pg_dump`,
whatever the node returns. `access::require_tls_behind_a_proxy` tests both.

A deployment that encrypted only HTTP must now terminate TLS for PostgreSQL too, or give the nodes a certificate.

## A recovery longer than 600 s

A fork had to replay an insert of 1.5 million rows, with `sql_cpu_millis_per_second=1` and no cgroups. Its connection failed after 600.0 s,
while the server reported progress. Crash recovery has no restart points, so the next connection begins anew.

A start now fails only after 600 s without a file operation. `time_out_only_a_start_without_progress` tests that in virtual time. Without any
timeout, a stopped server would block its branch for as long as its node runs.

With the fix, the same connection was still waiting when the quota was raised after 630 s, and then returned every row.
