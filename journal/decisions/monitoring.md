# Metrics, alerts and sessions

In an operator's drill, the alert for a dead node ended after 300 s, when the node became `lost`. With full log disks 20 of 20 inserts failed and no alert fired, because
a failed statement has status 200. The rules had restated the cluster's health, and differed from it. Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| What do alerts read? | `pagefork_problems{kind}`, from the function behind `cluster status`. A test requires an alert for each kind | One metric and one rule for each condition, which caused the gaps |
| How are log, storage and controller nodes scraped? | A query node asks them over RPC | An HTTP listener on each needs a port, a certificate and token checks in the store |
| Where is the last backup's time? | In an audit event. The alert takes the maximum over 26 hours, so an evicted event does no harm | A field of the controller changes a stored format. A push gateway is another service |
| When does a batch's error count? | Once its speculative attempt is final | Counting at once would report conflicts that no client sees |
| Where are slow statements? | In each query node's memory, bounded for each tenant | The node's log would hold tenants' literals beyond a purge |
| How is all usage listed? | 128 concurrent lookups for a page of the directory, without `physical_bytes` | That field asks storage nodes about every segment |
