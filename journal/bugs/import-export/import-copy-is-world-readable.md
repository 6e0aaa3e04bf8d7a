# Other users could read an import's temporary copy

**Found by** a model tester of the operator's tools. With umask 022, the directory had mode 0755.

**Cause.** `TempDir` sets no mode.

**Fix.** The directory is created with mode 0700. The fix has no cost.

**Test.** `local_files::restrict_the_temporary_directory_to_its_owner` in the transfer tests.
