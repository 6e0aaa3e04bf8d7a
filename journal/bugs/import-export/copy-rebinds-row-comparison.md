# A copy compared a row's `citext` field as text

**Found by** a model tester of earlier repairs. A view with `(id, name) > (1, 'm')` lost a row after `--detach` or an import.

**Cause.** A dump spells only the first field's operator, and the check of references missed `:opnos`.

**Fix.** Such a definition, also with a subquery, gets the operators' schemas, and every import checks those operators. The check of a copy also covers the other operator and function fields of version 18's `primnodes.h` and `parsenodes.h` that a name can select: aggregates, window functions, sorting, grouping and `CYCLE`. A type or collation has no overloads, and `pg_catalog` is first on every path.

**Test.** `copies::keep_the_operators_of_row_comparisons`.

**Cost.** Two more catalog queries for each export and import, which were not timed.
