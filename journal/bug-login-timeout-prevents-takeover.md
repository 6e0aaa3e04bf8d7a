# Logins with a timeout never replaced an owner that was cut off from storage

**Found by** a model tester. With `connect_timeout=10`, every login through a healthy query node timed out.

**Cause.** Each login began its own [wait of 10 s](bug-cut-off-owner-never-replaced.md), which ended with its connection.

**Fix.** The node remembers for 120 s when it first read the pages of the owner's failed read. A later login continues that wait if the owner's epoch and
those pages are the same. It still reads them again before it takes over.

**Test.** `cut_link::take_over_with_short_login_timeouts` in `crates/cli/tests/postgres`.

**Elsewhere.** The two refusals of an owner without the log were also counted for each login. A login now counts one that preceded it by at most 60 s,
unless the owner has answered since. `cut_link::replace_a_declining_owner_with_short_login_timeouts` tests it.

**Open.** A refusal takes 5 s, so shorter logins see none: `tests/known_issues/short_logins_keep_cut_off_owner.py`. Continuing a login without its client
lost, because it would hold one of the tenant's connections.
