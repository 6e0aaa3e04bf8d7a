# An unanswered upload stalled `create` for an hour

**Found by** a model tester of backups.

**Symptom.** S3 read one pack and never answered. `create` neither retried nor failed.

**Cause.** The HTTP client's read timeout includes the time to send the body, so uploads had one of an hour.

**Fix.** An upload is repeated after 30 s, then after 2 and 8 minutes, and its last attempt has the hour. Timeouts below twice the slowest successful upload are skipped.

**Rejected.** `object_store` reports no progress of a request's body, and socket buffers and proxies would falsify it. A fixed minimum rate fails slow links.

**Test.** `repeat_an_unanswered_upload` and `repeat_only_the_first_upload_on_a_slow_link` in `crates/clients/backup/src/repository.rs`, in virtual time.

**Cost.** On a link that needs more than 30 s for a pack, the first packs are sent up to four times.

**Not covered.** A server that answers lock renewals but no attempt of an upload fails the command only after about 70 minutes.
Until it answers, such a server looks exactly like a proxy that forwards a pack at 2 kB/s. Any shorter limit therefore fails backups that succeed today, so it stays.

**Covered later,** by [uploads of growing size](../../decisions/backup-digests.md#a-silent-server).
