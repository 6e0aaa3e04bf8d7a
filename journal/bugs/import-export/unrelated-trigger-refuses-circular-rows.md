# Any deferred trigger made an import refuse circular rows

**Found by** a model tester of the API, with a deferred `DELETE` trigger and a script of `INSERT`s.

**Cause.** Each statement fired all deferred events, including the checks of keys, if any deferred trigger existed.

**Fix.** It does so only if the transaction's statistics count a row of that trigger's table and event. Parsing the statement's target
lost, because functions, rules and other triggers write too.

**Cost.** One more query per `INSERT` or `COPY`, in a database that has a deferred trigger.

**Test.** `imports::match_psql`, whose trigger is `INITIALLY DEFERRED` again.
