# The branch job slept past its fork's TTL

**Found by** a model tester of overload. With 80 ms for each request, 24 of 500 jobs failed with "branch not found" on a healthy cluster.

**Cause.** The TTL counted from the fork, and the lifetime from the end of the job's requests.

**Fix.** Both count from the fork. A job whose requests alone outlast the TTL still fails.

**Test.** The suite has none: the benchmark's driver hung in virtual time, and in real time a test would assert speed. The tester's script failed without the fix.

**Cost.** Each fork lives shorter by the time of its requests.
