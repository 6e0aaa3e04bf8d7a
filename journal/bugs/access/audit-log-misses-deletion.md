# An acknowledged purge was missing from the audit log

The manual admitted it, and a model tester of the known issues reproduced it.

## Symptom

A query node was killed after its response, or stopped while the controllers were down. `/v1/audit` never listed the purge.

## Cause

Events waited in memory after the response, in batches 100 ms apart.

## Fix

The node writes the event to a file before the request runs, with `outcome_unknown`. The response waits until the controller has stored the final
event. After 0.5 s, the node syncs that version to the file instead. It removes the file after delivery, and delivers remaining files when it starts.

An event is still lost with the node's disk during a controller outage, when over 16,384 wait, or when the machine loses power before the response.

## Rejected options

Waiting for the controller without a limit stops deletions and revocations during its outage. Files alone lose events with a node that never returns,
which is normal for query nodes. Syncing the first version adds two syncs to each deletion of a branch job.

## Tests

`audit::deliver_the_event_of_a_killed_query_node` in the access tests.

## Cost

An audited request waits for a commit of the controller, or 0.5 s during its outage. Each also creates and removes a file, as does the deletion of a
branch with a TTL. A node sends up to 200 batches a second instead of 10. A crash can repeat an event. The highest rate of deletions [fell to a tenth](../../measurements/cost-of-correctness-fixes.md#the-other-benchmarks).
[Slots in one file](../../decisions/home-nodes.md#deletions) have since replaced those files.
