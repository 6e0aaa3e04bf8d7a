# A diff missed column grants and other properties

**Found by** a model tester of connectors.

**Symptom.** Column grants, a replica trigger, a dropped aggregate, and options of sequences and domains gave no difference.

**Cause.** `list_objects.sql` lacked those columns and catalogs.

**Fix.** It has them, the owners and grants of functions, types, schemas and sequences, and the further kinds of objects that the guide lists. Large objects and
operator classes are still not compared.

**Test.** `diffs::report_exactly_the_changed_objects`.

**Cost.** A longer query.
