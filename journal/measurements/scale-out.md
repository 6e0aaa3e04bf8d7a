# Scaling out with home nodes and batches

[The last runs](separate-machines.md) on 100 one-core machines carried about 900 jobs/s, and kept a p99 of 100 ms up to 380. The target is 2,000, with 150 ms for first rows and commits, and 20 ms for page reads.

## One benchmark from many machines

Earlier runs gave each generator its own tenants and skew, and reported a range of percentiles. Now every generator computes the whole arrival sequence and runs the jobs of every Nth tenant, and `bench merge` adds up the histograms.
Dividing the jobs instead of the tenants would balance the generators better, but the model of a parent needs all of its commits. The busiest tenant has at most 1,000 jobs/s, which one generator can send.
The generators start together by creating and polling empty tenants, so they need no port and no coordinator.

## Questions for separate machines

Processes on one machine share a kernel, have equal speed, and pay little for a packet. They cannot answer these:

1. On about 20 one-core machines with one partition: do batches relieve the leader, do homes balance query machines of unequal speed, and which role limits the rate? The prototype reached 23 jobs/s a machine.
2. On the same number: do a logarithmic load level, fewer load reports and a lower floor of admission stop the slowest query machine from collecting the jobs? Does a leader with four cores shorten the lookups?
3. On 100 machines with the standard data set and five partitions: does a query machine keep the 28 jobs/s that it has among 20, so that 70 of them reach 2,000? Do skewed partitions and hot segments saturate a few machines first? Does a failure at half the peak give a wrong answer?
4. The same again, because the generators' reports were lost and the trials had cold caches: which rate keeps the limits for the standard 180 s?
