# A node whose clock showed 1970 could not connect

**Found by** a model tester of the system's assumptions. With the storage nodes' clocks in 1970, every uncached read failed with a certificate error.

**Cause.** The nodes' certificate had `rcgen`'s default validity, which begins in 1975.

**Fix.** It begins at the epoch, the earliest time to which Linux sets a clock.

**Test.** `tls::tests::complete_a_handshake_with_clocks_at_the_epoch` in `crates/common/rpc`.
