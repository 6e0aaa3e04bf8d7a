# A detached copy needed five times its database's size in TMPDIR

**Found by** a model tester of the connectors, with values that PostgreSQL had compressed.

**Cause.** The copy wrote a plain script.

**Fix.** The script is compressed with zstd at level 1.

**Test.** `copies::copy_compressed_values_with_little_temporary_space`.

**Cost.** That compression, which was not timed.
