# A read token's refused requests blocked its tenant's branch operations

**Found by** a model tester of the API. After 61,000 keyed deletions that got 404, the tenant's and the admin's forks got 429.

**Cause.** Every principal's refusals were stored as outcomes, and all had the same memory limit.

**Fix.** A refusal is not stored if the token's scope always excludes the request, because no copy of it can apply. Branch operations of
the tenant token may exceed the limit by 1/16, and the admin's by 1/8, so that a fork or write token cannot block them either.
Exempting the admin lost: its requests would exceed the node's memory budget again.

**Cost.** A repetition of such a refused request can get 403 after 404, or the reverse.

**Tests.** `store_no_refusal_of_a_request_outside_the_token_scope` and `admit_a_wider_scope_after_a_token_exhausts_the_memory` in the catalog's tests.
