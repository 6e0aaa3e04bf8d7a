# A copy refused `xml` with blank lines, and an import dropped one

**Found by** a model tester of copies. `--detach` failed with `these tables would have other rows`.

**Cause.** `xml_out` omits a default declaration, and the newline at that position even without a declaration. Each dump and load therefore drops one leading newline. The copy's check was right, and
an export and its import lost the newline silently.

**Fix.** An export names its `xml` columns in comments. The import doubles the leading newline of those fields in `COPY`, so the table's output equals the source's.

**Rejected.** Ignoring those newlines in the check would accept a copy with other output.

**Test.** `copies::copy_the_leading_newlines_of_xml`.

**Cost.** One query for each export, and one pass over the rows of tables with such a column.

**Later fix.** Nested values and the default declaration were still changed. An export now [has the stored text](import-changes-derived-columns.md), and the added newline serves only earlier exports.
