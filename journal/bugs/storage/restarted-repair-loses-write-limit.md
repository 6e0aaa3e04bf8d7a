# A restarted repair lost its write limit

**Found by** `finish_a_repair_while_writes_reach_two_fifths_of_the_copy_rate`, which began to fail without a change to repairs.

**Cause.** In the fifth catch-up round the increment had 8.9 MB, the source's whole segment, presumably after a merge. An increment at least as large as the first copy (4.4 MB)
ends the rounds. The backlog no longer reached the installed copy, so the repair started again, with no limit on the tenant's writes.

**Fix.** A repair that starts within 60 s of the segment's previous one resumes that one's write limit, during its first copy too.

**Rejected.** Accepting an increment of any size would copy the segment again even when the backlog still reaches the copy.

**Cost.** The second repair slows the tenant from its start, to no less than 2 MiB/s. One that waits over 60 s for a slot, or whose first source fails, starts without a limit, as before.
