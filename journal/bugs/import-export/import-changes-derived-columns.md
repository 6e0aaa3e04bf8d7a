# An export and its import silently changed generated columns and `xml` values

**Found by** a model tester of copies. After a generated column's function was replaced, the import had other values. An `xml` value in an array lost a newline.

**Cause.** A dump omits stored generated columns, and `xml_out` drops a leading newline. Only a detached copy compared its result with its source.

**Fix.** The copy's hashes now have one entry for each such column, seeded with the rest of its row. An export writes those of the affected tables into comments, and the import compares them before its commit.

That first fix still lost a default declaration, as a model tester showed with a cast to `text`: the hashes went through `xml_out` too. Such values are common, so a failure would not do.
The export's sessions now set `pagefork.raw_xml`. The library replaces the address of `xml_out` in the server's `fmgr_builtins` table with a function that calls `textout` while that setting is on.
That covers domains, arrays and records, and `psql` loads the result exactly too. The hashes use it as well.
The postmaster makes the replacement when it loads the library. Doing so at a backend's first use of the setting would miss each `FmgrInfo` that the backend had cached.

**Rejected.** Rewriting `COPY` as a query with casts would miss nested values, and would plan index functions under the empty `search_path` of `pg_dump`. Comparing each column with its expression during the export would run the functions of any role with the exporter's privileges. It would also accept a function that reads a table which the import loads later.
Loading the stored values needs a superuser's change of the catalog.

**Test.** `copies::name_each_column_that_would_change`, `copies::copy_the_stored_text_of_xml`, `copies::export_many_domains_over_xml`, `copies::print_raw_xml_only_with_the_setting` and `copies::accept_derived_columns_under_other_settings`.

**Cost.** One more scan of those tables in the export and in the import. The failure comes at the import, and the dump does not have the former values. An edited dump needs `--skip-row-check`.

## The catalog cache was the wrong layer

The first version of the setting listed the OIDs of `xml` and its domains, and each statement changed their output function in the process's cache of `pg_type`. A model tester found three faults, which the replacement in `fmgr_builtins` removes:

- Unrelated DDL during a scan of 2 million rows made `import` refuse the export in 2 of 2 runs, whose first `xml[]` value came late in the table. The probable cause was a reset of the catalog cache, after which `array_out` found the unchanged entry. If that had hit both the hash and the dump, the change would have been silent.
- A tenant that used the setting itself could store `textout` as the output function of its own domains.
- An export failed beyond about 1,650 domains over `xml`, because their list exceeded the startup packet.

A session that turns the setting on still gets a declaration inside `xmlelement()`, which calls the output function for its arguments.
