# An upload of an intact file with an FTS4 table got `outcome_unknown`

**Found by** a model tester of [the previous fix](upload-skips-stale-index-beside-collation.md). The table had an application's `compress`
function, or indexed only a part of its content. It also prevented the rebuild of a stale index.

**Cause.** The `quick_check` before a rebuild took every message for corruption, including those about full-text indexes.

**Fix.** The check ignores those messages. It only has to show that a write is safe, which depends on the b-trees and the freelist.
The import's narrower `is_unverifiable_index` lost, because it rejects a partial full-text index.

**Test.** `corruption::rebuild_a_stale_index_of_an_upload_with_an_unverifiable_full_text_index` in the transfer tests.
