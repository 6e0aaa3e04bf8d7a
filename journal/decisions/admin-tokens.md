# Named admin tokens and audited reads

Prometheus and the backup job held the one token that can read and purge every tenant. Every operator was `admin:1`, and an export left no event. Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| How is a token revoked? | It has its own key, so the retirement of keys and the 60 s admin lease apply unchanged | A role claim and a revocation list need a second protocol for cut-off nodes |
| Where is the role checked? | Once for REST, by a list of route templates, and once for SQL | In each handler, where a new route would be open by default |
| Do named tokens survive a rotation of the admin token? | No | A holder of the leaked token could have created one |
| May `full` create admin tokens? | No | Its revocation would have to follow a chain of creators |
| How often is a read audited? | Once in ten minutes for a token, tenant, action and node | Each HTTP request authenticates, so one script would evict the 50,000 events |

The first version tied a token to the admin key that was current at its creation, so one that the old token created during an overlap survived. It now records its creator.
An `Idempotency-Key` also let `provisioning` repeat another token's creation of a tenant, and receive that tenant's token. Request keys now include the named token's ID.
