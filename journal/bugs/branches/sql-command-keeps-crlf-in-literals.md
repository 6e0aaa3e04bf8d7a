# `pagefork sql` keeps a CRLF inside a literal

A model tester of the clients found that `pagefork import` stores an LF for a CRLF in a Windows script's literal, and `pagefork sql` stores both bytes.

This is kept, and the manual now says so. `sql` sends each statement unchanged, as a driver does. With the import's rule, which looks at the first line,
a program that pipes one `INSERT` with a CRLF in its value would silently store other bytes than before.
