# A WebSocket kept a revoked token by repeating hello

**Found by** a model tester of isolation. With a `hello` every 0.5 s, a revoked token still fetched its cursor and held the write lock
after 25 s. One `hello` with another valid token did the same.

**Cause.** `hello` checked no revocation, and replaced the socket's only watcher, which slept for 1 s first.

**Fix.** `hello` [checks revocation](revoked-token-spends-quota.md). Each request and each cursor is also watched under the token
that sent it, and fails alone. Closing the socket instead would have ended the transactions of a client that renews its token.

**Tests.** `tokens::refuse_a_repeated_hello_with_a_revoked_token` and `stop_the_requests_of_a_replaced_token_and_keep_its_transaction`
in the Hrana tests.

**Cost.** A query no longer outlasts its token because of a later `hello`.
