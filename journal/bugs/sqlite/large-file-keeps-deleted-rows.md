# A database of over 33.5 million pages keeps deleted keys and rows

**Found by** a model tester who read the code. The raw pages of such a database could keep deleted index keys, and from 218 million pages on, deleted
rows.

**Cause.** The erasure recognized a B-tree page by a first word above the page count, which at that size an overflow page's link can have too.

**Fix.** An ambiguous page is erased once a search of the B-trees has reached it. [The decision](../../decisions/page-kinds-in-large-files.md) has the
options and the cost.

**Test.** `large_files::erase_deleted_rows_from_every_kind_of_page` in the engine tests failed without the fix. Its first version, which only searched
for deleted text, passed without it, so it now also checks each page's unallocated region.
