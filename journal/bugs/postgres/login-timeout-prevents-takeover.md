# Logins with a timeout never replaced an owner that was cut off from storage

**Found by** a model tester. With `connect_timeout=10`, every login through a healthy query node timed out.

**Cause.** Each login began its own [wait of 10 s](cut-off-owner-never-replaced.md), which ended with its connection.
The two refusals of an owner without the log are also counted for each login.

**Attempt.** The node remembered its first successful probe for 120 s, and a refusal for 60 s. That
[took branches from owners that had recovered](second-outage-deposes-healthy-owner.md), so it was undone.

**Fixed later** by [node leases](../../decisions/node-leases.md). Continuing a login without its client lost, because it would hold one
of the tenant's connections. An owner that reports the duration of its current failure was not tried.
