# Frame headers exhausted a query node's memory

**Found by** a model tester of isolation. Without a token, 977 WebSockets that each announced a 16 MiB frame took a node with a 1 GiB
budget to 2 GiB.

**Cause.** tungstenite allocates a frame when it reads the header, and the node counted only received bytes. By its source, it also
buffers pongs without a limit for a client that does not read, and a ping reset the count of the extension's socket.

**Fix.** The connection parses each header first, and charges the announced length before tungstenite sees it. Control frames count
until the write buffer is empty. A lower frame limit before `hello` lost, because tokio-tungstenite cannot raise it afterwards.

**Test.** `isolation::charge_a_websocket_frame_from_its_header` in the Hrana tests.

**Cost.** 4 KiB for each socket, and a copy of short frames.
