# Frame headers exhausted a query node's memory

**Found by** a model tester of isolation. Without a token, 977 WebSockets that each announced a 16 MiB frame took a node with a 1 GiB
budget to 2 GiB.

**Cause.** tungstenite allocates a frame when it reads the header, and the node counted only received bytes. By its source, it also
buffers pongs without a limit for a client that does not read, and a ping reset the count of the extension's socket.

**Fix.** The connection parses each header first, and charges the announced length before tungstenite sees it. Control frames count
until the write buffer is empty. A lower frame limit before `hello` lost, because tokio-tungstenite cannot raise it afterwards.

HTTP had a similar fault: 4,500 unfinished headers of 65 KB took a node with a 256 MiB budget from 54 to 1,149 MiB, because hyper keeps
doubling its buffer. Reads are now at most 16 KiB, and connections with long headers have a smaller table of their own. The same load
reaches 99 MiB, and with headers of 8,000 bytes 183 MiB. That memory is still outside the budget's shares: `unfinished_headers_exceed_memory_budget.py` in `tests/known_issues`. A lower header limit would
have broken a documented one.

**Tests.** `isolation::charge_a_websocket_frame_from_its_header` and `displace_the_oldest_of_many_long_headers` in the Hrana tests.

**Cost.** 4 KiB for each WebSocket, a copy of short frames, and more system calls for long request bodies, which was not measured.
