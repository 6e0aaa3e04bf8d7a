# Notifications on a full disk emptied unlogged tables

Found by a model tester.

## How it showed

With a full query disk, a tenant queued 80 MiB of notifications. Its writes then failed, and SIGTERM emptied its unlogged tables.

## Cause

`pg_notify` took all 64 MiB that local files may keep in memory, so the shutdown checkpoint could not write `pg_subtrans`.

## Fix

Notifications are refused at a quarter of that reserve. The shutdown checkpoint is never refused, because it writes only the server's
fixed buffers.

## Options that lost

A larger reserve, which a longer queue fills too.

## Test

`keep_the_reserve_from_notifications_and_permit_a_shutdown_without_it` in `crates/query/pagefs`.

## Cost and limits

`pg_subtrans` could still fill the rest, until [a later fix](../console/subtransaction-state-exhausts-reserve.md).
