# New backups kept a purged timeline's pages

**Found by** a model tester of the operator's tools.

**Symptom.** After a reset and a purge, the only remaining backup still referred to 20 MB of purged rows.

**Cause.** An unchanged segment's index was reused while its timelines existed, also if one was left only as an ancestor.

**Fix.** An index is rebuilt if the last position of one of its timelines has moved back. Pages that an earlier release has already carried over stay until the
segment is written, or until `create --full`.

**Test.** `costs::free_the_later_pages_of_a_purged_parent` in the backup tests.

**Cost.** One more listing of such a segment.
