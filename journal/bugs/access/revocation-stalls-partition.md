# The revocation of a token with many descendants stalled its log partition

**Found by** a model tester of access control. With 99,000 descendants, another tenant's read and commit waited 0.14 to 0.55 s.

**Cause.** One entry removed every dependent token from the list. So did the purge of a branch with that many tokens.

**Fix.** The entry marks the creator or branch as ended, which hides its tokens from the list, and removes 256 of them. A deadline removes 256 more in each later entry.
The revocation itself never depended on the list. In one run of the tester's script, the commit then took 0.032 s and the read 0.006 s.

**Test.** `token_list::omit_many_ended_tokens_at_once_and_remove_them_in_batches` in `crates/store/catalog`.

**Cost.** A new rule. A rotation still frees the whole list in one entry, which was not timed.
