# Behind a proxy, one tenant's flood closed another's connection

**Found by** a model tester of a production deployment. With nginx's `keepalive`, a quiet tenant's `COMMIT` failed when another opened 4,200 WebSockets.

**Cause.** A TCP connection belonged to the first token on it, although the proxy reused it for other tenants.

**Fix.** It belongs to the caller of its latest request, also in the table for long headers. Changing the owner only at an upgrade would have left HTTP commits exposed.

**Test.** `assign_a_reused_connection_to_the_tenant_of_its_last_request` in the Hrana tests.

**Cost.** One more lookup in the token cache for each request. This was not timed.
