# Placement by delay on separate machines

## Questions

Each was written before its run. Processes on one machine share a kernel and its locks, pay little for a packet, and have no 96 cores.

1. On 12 query machines of 8 cores: do PostgreSQL starts still queue on a few nodes while others idle? Which penalties and how many concurrent starts suit a network
   with round trips of 3 ms? What happens to the limits when one machine has a third of its speed?
2. On 100 small machines with the standard SQLite data and the default segments: does any query node idle, and does any storage node saturate while others do not?
   Do all shards load at once? Which role ends the rate below 2,000 jobs/s?
3. On the 12 query machines again, with six log nodes, because one leader's link was full, and with cheaper starts: which rate keeps the limits, also with one slow machine?
   At three times that rate, do the admitted jobs finish, and how soon is the cluster normal afterwards?
4. On the 100 small machines again, with widths that ignore noise and with batched requests to the log: do page reads and packets fall, and do 2,000 jobs/s keep the limits?
5. On the 12 query machines, with the standard data set, preloaded pages and warm caches: do 500 jobs/s keep the limits, also with one slow machine?
