# `restorable_until` ignored the TTL of a renamed branch

**Found by** a model tester, by reading the code.

**Symptom.** After a reset, a deletion, an undelete under another name and a TTL of 60 s, the replaced timeline was listed as restorable for three days.

**Cause.** The listing found the branch by name, whereas its expiry purges by ID.

**Fix.** The listing falls back to the ID, with one scan of the tenant's branches per page.

**Test.** `limit_restorable_until_by_the_ttl_of_a_renamed_branch`.
