# `branch logs` showed the bound parameters of failed statements

Found by a model tester of access control.

## How it showed

A violated constraint or invalid input put a parameter's value into the log. So did a password in a statement with a syntax error.

## Cause

The settings omit only the list of parameters. PostgreSQL also quotes values in an error's message, detail and context.

## Fix

For a statement with parameters, the library logs only the SQLSTATE and the message's format string. The client gets the whole error.
`log_error_verbosity = terse` would have left the message. An entry with the word `password` also loses the text that a syntax error quotes.
A second model tester found values in the errors of deferred constraints and cursors, so the rule also covers every later error of that session.

## Test

`logs::hide_parameters_and_passwords_of_failed_statements` in `tests/system/postgres/`.

## Cost

Such an entry has `%s` in place of the names of tables and constraints too.
