# The SQLAlchemy recipe decoded a branch's name twice

**Found by** a model tester of the connectors. `fix/issue#12` did not open, and a `DELETE` for `m%61in` ran on `main`.

**Cause.** The manual embedded the URL in a string, which SQLAlchemy percent-decodes before SQLite does.

**Fix.** The recipe uses `sqlalchemy.URL.create`, which decodes nothing.

**Test.** `open_percent_encoded_branches_with_sqlalchemy` in the extension tests runs the manual's own lines.
