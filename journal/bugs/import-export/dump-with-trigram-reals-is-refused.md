# A dump of a trigram index of real numbers was refused as corrupt

**Found by** a model tester of the import, with `0.1 + 0.2` from SQLite 3.40.1.

**Cause.** The import rebuilds an index after FTS5's "checksum mismatch". If the number of tokens differs too, the message is "malformed inverted index".

**Fix.** Both messages cause the rebuild.

**Test.** `full_text::rebuild_a_trigram_index_with_another_text_of_a_real_number` in the transfer tests failed without the fix.
