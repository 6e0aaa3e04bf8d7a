# A backup omitted collected pages without an error

**Found by** a model tester who checked a record of requests.

**Symptom.** A forced recovery revived a purged branch, whose reads failed. `create` and `verify` succeeded, and the restored branch returned its parent's rows.

**Cause.** A listing of versions did not check the segment's retained set, so a collected interval looked like one without changes, and nothing was read from it.

**Fix.** The request names the backup's timelines. The replica checks each live head and fork point against the retained set of the layers that it lists, as a read does.

**Rejected.** A separate read could reach a replica that has not collected yet. Omitting the branch would make the newest backup lack what an older one has.

**Test.** `refuse_to_list_the_versions_of_a_collected_timeline` in `crates/store/layers/src/tests/scenarios.rs`.

**Cost.** `create` fails until such a branch is deleted. The request is larger by one link and LSN for each timeline.
