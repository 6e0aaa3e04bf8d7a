# `branch run` did not pass `--ca-file` on

**Found by** a model tester of users' workflows. With a private CA, `branch run acme --ca-file ca.pem -- pagefork sql ...` failed with
"invalid peer certificate".

**Cause.** The option had no variable of its own.

**Fix.** It reads `PAGEFORK_CA_FILE`, which the runner sets to the absolute path. Setting `SSL_CERT_FILE` lost: it replaces the system's
certificates for every program that the command runs, such as a package manager.

**Test.** `tls::serve_rest_sql_and_websockets_over_tls` in the `access` tests.
