# The PostgreSQL splitter ignored `standard_conforming_strings = off`

**Found by** a model that read the code. The splitter ended `'a\'; b'` at the second quote. The effect on imports was a refusal of a
valid script, as an unterminated string or as several commands; two tests asserted those refusals. No wrong data was seen.

**Fix.** If the input has a backslash before a quote, `import` and `sql` ask the session for the setting before they split off a
statement. Parsing `SET` lost, because a function, a rollback or the database's default changes the setting too.

**Cost.** One more request for each statement near such a quote.

**Tests.** `follow_standard_conforming_strings` in the splitter, and `imports::match_psql`.
