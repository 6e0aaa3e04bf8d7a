# Deleting parent branches multiplied the stored bytes

**Found by** a model tester of garbage collection.

**Symptom.** 50 deleted branches, each with small updates and a live fork, took a tenant from 8.4 MB to 210 MB.

**Cause.** A merge assumed that the base of a deleted timeline's first delta was dropped, and stored an image.

**Fix.** The delta stays if its base is in the output, or below the input. A merge of those lower layers does not see the delta, so the point that needs it sees
the base, and keeps it; detached merges have always relied on that. A base that nothing else needs stays too, if the deltas of several unrelated deleted
timelines change its page.

**Test.** `delta_growth::collect_many_deleted_parents_that_wrote_deltas` in the storage node's tests, and `match_model_while_the_bases_of_deltas_stay` in the
layers' tests.

**Cost.** Such a page keeps versions that no position sees.

The first fix still dropped a base with up to four deltas. A model tester of that fix showed the fourfold growth, so the limit is now one.
