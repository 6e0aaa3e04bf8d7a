# A `run` token kept its forks after the run, but was no longer listed

Found by a model tester of access control.

## Symptom

After a `branch run` whose command had created a fork, the run's token still read and wrote that fork. `token list` did not show it, so only a rotation could end it.

## Cause

The list dropped a token with its branch, although a `run` token also has its forks.

## Fix

The list records the forks that were created with a `run` token's ID, and keeps the token until they are purged too. A model tester of this fix found the same bug for a `fork` token of one branch, which it now covers.

## Rejected options

Ending the token with its branch would leave the tokens that it has created for its forks, which share its ID, valid and unlisted.

## Tests

`reset_to_the_parent_and_list_tokens` in the `operations` tests. It had expected the token's absence while its fork existed.
`principals::list_a_fork_token_after_the_purge_of_its_branch` in the access tests.

## Cost

A rule and a field of the catalog. The tokens whose forks an earlier release created are not listed.
