# A login after an undelete failed once

**Found by** a model tester of the PostgreSQL fixes.

**Symptom.** A branch was reset and undeleted while its instance started. The next login to the undeleted branch failed, and a retry succeeded.

**Cause.** By reading, `acquire_instance` returns the stop reason of the starting instance that the login joined, instead of resolving the name again.

**Fix.** A login whose instance was fenced during its start resolves the branch's name again.

**Test.** `sessions::log_in_after_an_undelete_during_the_start` in `tests/system/postgres`.
