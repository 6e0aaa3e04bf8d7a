# SIGTERM aborted PostgreSQL sessions on a WebSocket at once

Found by a model tester of applications.

## Symptom

A statement of Neon's `Pool` got `57P01` 22 ms after its node's SIGTERM. Over TCP the same statement committed.

## Cause

An HTTP connection stopped counting as the node's work when it was upgraded.

## Fix

The tunnel holds a work token until its session ends.

## Tests

`deployment::query_nodes::wait_for_a_postgres_tunnel_before_stopping`.

## Cost

An idle session on a WebSocket delays a stop by 15 s, as one over TCP does.
