# A cursor that was cut off looked complete behind nginx

**Found by** a model tester of the product's assumptions. Python's `fetchall()` returned about 4,000 of 20,000 rows after a token expired or
the query node was killed.

**Cause.** nginx uses HTTP/1.0 upstream by default, where the end of the connection ends the body. The Rust client takes the end of the body
after a whole line for the end of the rows.

**Fix.** Until an HTTP/1.0 body of unknown length is complete, its socket has a linger time of zero, so the kernel resets the connection,
even after a kill. A TCP relay can turn a reset into a normal end, so each chunk of such a cursor also ends inside a line, which no client
can parse. An `error` entry cannot cover a killed node. Refusing or buffering would have broken or limited every query of Python behind a
default nginx.

**Test.** `cursors::signal_a_cut_cursor_over_http_1_0` in the Hrana tests.

**Cost.** Over HTTP/1.0 each chunk is copied once, and its last row arrives with the next chunk.
