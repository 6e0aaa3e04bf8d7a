# An import refused redundant grants on an extension's functions

A model tester of the tools found two refusals of a `GRANT` that is documented as skipped. The parser did not accept
`ALL PRIVILEGES`, and the check of a warning, which has no signature, included the user's own overloads.
It now omits the functions for which the role has the grant option, since they cause no warning. Parsing the
signature lost, because `ALL FUNCTIONS` has none.

`imports::match_psql` has both cases. Such a `GRANT` in a `DO` block was still refused, until
[a later fix](import-keeps-transaction-state.md).
