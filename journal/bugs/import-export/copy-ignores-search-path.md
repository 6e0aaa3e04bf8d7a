# A detached PostgreSQL branch compared `citext` case-sensitively, or the copy failed

Found by a model tester of reports about other systems.

## Symptom

After `--detach`, a view or a policy with `JOIN ... USING` on `citext` matched other rows, and a generated column had another value. An index on a wrapper of `unaccent`,
or a trigger with `IS DISTINCT FROM` on `hstore`, made the copy fail. The import of an export had the same results.

## Cause

`pg_dump` empties `search_path`. It cannot qualify an implied `=`, or the names in a function's body.

## Fix

An export has comments with the database's `search_path`, and with the `=` operators of each object that uses others than the built-in ones. The import sets that path for the statements that
call functions, and adds the operators' schemas for the definitions of those objects. Before it commits, it checks each object's operators.
A copy then compares all operators and functions of its definitions, and a hash of each table's rows, with the source's.

The first version of this fix set the path for every table, index and constraint. A model tester found that an overload, such as those of `intarray`, then replaced a built-in operator or function.
A definition now gets the session's path only if it calls a function whose body needs it, and the operators' schemas only if it has a construct that implies `=`.
The import checks all operators and functions of each object that got a path.

## Rejected options

One path for the whole dump changes the views that use the built-in `=`, as those of an imported database do.
Leaving out the schemas that other roles can write to would exclude `public` in most applications. Such a role can already run its functions in a restore, through its own tables' constraints.

## Tests

`copies::resolve_names_like_the_source` in the `postgres` tests.

## Cost

A copy scans each table once more on both sides. That was not timed. It is refused if a stored generated column no longer has the value of its expression,
or if one object joins with both the built-in `=` and another one of the same types. A copy and an import are also refused if one statement needs a path, and uses a built-in name that has an overload on it. `psql` and `pg_restore` still restore an export as they do any dump.

An export and its import now [check generated columns too](import-changes-derived-columns.md).
`pg_dump` omits such a column, and PostgreSQL accepts no value for it, so no dump can restore it.
