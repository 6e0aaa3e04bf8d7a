# A reconnect during SIGTERM emptied unlogged tables

Found by a model tester of PostgreSQL tenants.

## How it showed

The owner got SIGTERM, and a client reconnected at once through another node. The unlogged table was empty in 12 of 12 stops.

## Cause

The stopping node started a new instance for the forwarded session, and then exited.

## Fix

A stopping `Registry` starts no instance. It lets the session wait until the branch's instance has been removed, and then closes
it without a response, so the forwarding node takes the branch over.

## Options that lost

Refusing `OpenSession` at once. The takeover would fence the clean stop before its last persist.

## Test

`unlogged::keep_rows_while_clients_reconnect` in `tests/system/postgres`.
