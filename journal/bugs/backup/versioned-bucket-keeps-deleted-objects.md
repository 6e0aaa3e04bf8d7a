# `backup delete` reported data as freed that a versioned bucket kept

**Found by** a model, by comparing the code with the documentation of S3. A deletion without a version ID only adds a delete marker.

**Fix.** The version ID of the deletion's own lock shows whether versioning is enabled. If it is not, a `HEAD` of each object shows whether it was written before a suspension.
Such objects count as `retained_bytes`, and the command prints a warning.

| Option | Why it lost |
|---|---|
| Delete each version | Operators enable versioning so that the backup job's key cannot destroy backups. It also needs two more permissions, and fails under Object Lock |
| Read the bucket's versioning status | It needs another permission, and the status `Suspended` says nothing about one object |

**Test.** `s3::report_the_versions_that_a_bucket_retains` compares the report with what SeaweedFS still serves, before, during and after versioning. Amazon S3 was not tried.

**Cost.** One more request for each deleted object in a bucket without enabled versioning. Replication to another bucket, and snapshots of a file system, are not detected.
