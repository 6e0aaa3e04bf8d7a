# The user's shape on separate machines

## Questions

Each was written before its run. One machine has neither the disk for 280 GB in three replicas nor 96 cores, and its processes share one failure domain.

1. Does the PostgreSQL peak profile hold 150,000 live forks on 12 query machines of 8 cores? What does a live fork take of the storage disks and the query machines' memory?
2. With 40,000 tenants and a database of 200 GB, does the peak profile keep its limits in every window, also beside a load of 50 GB, a rolling restart and the loss of a failure domain?
   What do quiet tenants' page reads take, how full do the disks get, and when are three replicas back?
3. The first run collapsed at 143,000 forks. With its cause in the storage nodes fixed, do the same machines hold 150,000?
4. The second run collapsed too. Do they hold 150,000 once merges leave half of a storage node's bulk slots to its flushes?
