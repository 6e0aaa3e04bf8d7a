# Forty idle extension connections used up their tenant's request memory

**Found by** a model tester of the query nodes. After each connection of a pool had scanned a 5 MB table, every scan from the 40th on failed.

**Cause.** A response was one frame, and a socket's write buffer keeps the size of its longest frame. Each socket therefore stayed charged for
twice its longest read, 2 MiB.

**Fix.** Responses are sent in frames of 32 KiB, as Hrana's are, and their charge ends with them. A socket still counts as the longest message
that it has received, as the manual's limits say, because its read buffer keeps that size. The extension's are about 256 KiB.

**Test.** `raw_pages::release_the_memory_of_each_response` in the extension tests.

**Cost.** If a token ends while its client does not read a response, the client gets a protocol error instead of the token's.
