# `import --check` missed obstacles

**Found by** a model tester of applications. It printed "No obstacles." for a script that used an enum value which it had added, and for one without its last `COMMIT`. Both imports failed.

**Cause.** The check committed each statement, so that it could continue after an error, and it never reached the import's final test.

**Fix.** A first pass runs the import's own single transaction without rows. Only if that fails does a second one list the further errors.

**Test.** `copies::list_the_obstacles_of_one_transaction`.

**Cost.** A dump with an obstacle is read twice, so the check first copies a stream to `TMPDIR`.
