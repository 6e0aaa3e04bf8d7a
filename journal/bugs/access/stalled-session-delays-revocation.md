# A stalled session delayed the revocation of its token's other sessions

**Found by** a review, before any release had it.

**Symptom.** A running statement or an idle transaction outlived its token's revocation. New requests were refused.

**Cause.** One session of each token held a lock and had the timer for all. A WebSocket does not poll that timer while a large message waits for
the tenant's SQL quota.

**Fix.** A task of its own has the timer, for as long as any session waits.

**Test.** `report_a_revocation_while_another_session_is_not_polled` in `crates/query/auth/tests/token_leases.rs`.
