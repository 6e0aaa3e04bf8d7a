# Concurrent branch lists exhausted the log nodes

Found by a model tester of tenant isolation.

## Symptom

A read token sent 4,000 concurrent requests for 5,000 branches. The leader passed twice its memory budget, and after it was killed, so did the
next one. Other tenants then could not commit. Sequential lists whose responses were never read exhausted a query node in the same way.

## Cause

Query nodes forwarded every list at once, and the leader built and queued every response at once.

## Fix

A query node admits a tenant's lists of branches, deleted branches and history while they request fewer than 16,000 entries in all. A list
holds its permit until its body is sent. Up to 256 others wait, until 10 s after the last grant, and the rest get 429.
A log node builds four lists at a time, in a
fair order of tenants, which also covers many query nodes and requests that their clients abandon.

## Rejected options

A rate quota bounds no memory while responses are slow. Permits on the log alone end before the response is sent, and move the backlog to the query node.

## Tests

`quotas::bound_the_lists_in_progress` and `count_a_list_until_its_response_is_read` in the REST tests.

## Cost

A tenant's concurrent lists queue, and its own unread responses delay them. The bound is for each tenant, and is not part of the node's memory budget.
