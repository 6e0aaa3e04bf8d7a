# An import fired a nested deferred trigger early

A model tester of the tools found that a deferred trigger saw the intermediate rows of the deferred trigger that
caused it. The import emulates a commit with `SET CONSTRAINTS ... IMMEDIATE`, which also applies to nested events.

The import now compares the transaction's row counters of tables with deferrable triggers before and after that
command, and refuses the script if they differ. This also refuses scripts whose result would not have differed, and adds
two catalog queries to the command. Firing one constraint at a time lost, because it changes the order of events.

`imports::leave_nothing_after_failure` has the case.
