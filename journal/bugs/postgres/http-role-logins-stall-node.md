# Role logins through `POST /sql` hashed on the node's main runtime

Found by a model tester of access control.

## Symptom

64 clients of a role with `scram_iterations = 100000` raised another tenant's p99 page read to about a second.

## Cause

The node is the SCRAM client of its own login, and ran PBKDF2 and the password's normalization in the request's task.

## Fix

Both run on other threads, one at a time for each tenant and client address, and on at most a quarter of the cores or two. They are not charged to the tenant's quota, because the caller has not logged in yet.
A first version had one queue for each tenant. A model tester blocked it for 38 s with 64 wrong passwords of 19 kB from another address, so a password is also limited to 1,024 bytes.

## Tests

The unit test of `password_hashing.rs`.

## Cost

One address's logins to a tenant's roles through one node's `POST /sql` are limited to what one core hashes.
