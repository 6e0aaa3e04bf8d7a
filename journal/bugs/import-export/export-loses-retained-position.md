# An export lost its position when its branch expired

Found by a model tester of deletion.

## Symptom

A slow download ended after 18.9 of 102.6 MB once the branch's TTL had passed, and could not be repeated.

## Cause

A lease ended with its branch, so storage nodes collected the pages.

## Fix

An export takes a lease of its own kind before it responds. The lease counts as a child of its timeline, which therefore outlives an expiry, a purge or a reset, with its
ancestors. Only a purge of the tenant ends it.

## Rejected options

If every lease outlived its branch, an idle transaction would keep purged data. A copy of the ancestry, as in a backup's pin, would not count against the storage quota.

## Tests

`keep_a_purged_timeline_until_its_export_ends` in the catalog's tests, and `read_an_export_after_the_purge_of_its_branch` in the node's fault tests.

## Cost

The log has a new record, and each export appends at least two. A purge frees its quota only when the branch's exports have ended.
