# Forced recovery together with backups and quotas

An audit noted that neither combination had been tried.

## A controller's recovery, then backups

`back_up_after_a_recovery_of_the_controller` recovers the controller from a copy that precedes a deletion, a purge, an undelete and a creation.
It then reuses the lost tenant's name, and runs `create`, `restore` and `delete --keep`.

The restores were right, and `--keep` retained the last copy of the tenants that the directory had lost. But the directory lists the deleted and the purged tenant
again while the log lacks them, and such a tenant failed the backup of the whole cluster. Now only those tenants fail, until the operator deletes them again.
Omitting them silently was rejected: a log that has lost a tenant or its undelete looks the same.

**Later.** A recovered controller lists a tenant again that is live in the log, so that recovery no longer loses one, and the name is taken. The test now asserts this refusal and the rows of both relisted tenants.
A tenant is lost only if the log loses it too. `keep_the_last_backup_of_a_lost_tenant_whose_name_is_reused` has the test's former case with both recoveries, and restores the lost tenant's rows.

## A log's recovery, then the storage quota

The replay moved a timeline's whole storage charge to its copy. Purging the branch removed the copy and released the charge, although a child still read the
original's pages. In `charge_the_pages_that_a_child_reads_after_a_recovery_and_a_purge`, the tenant's storage fell from 1,173 bytes to 0.

The charge now stays with an original that the copy forks from. A catalog that has already released such a charge is not corrected: it errs in the tenant's favor,
and the catalog no longer knows the amount.

A review tried all 64 sequences of three recoveries, each with or without a confirmation and a commit before it. The charge never changed, and fell to 0 with the last purge.
