# Django's tests deleted every row of `main`

Found by a model tester of applications.

## Symptom

With the guide's backend and the application's own `DATABASE_URL`, `manage.py test` outside `branch run` migrated `main` and flushed its tables.

## Cause

The backend returned the configured `NAME` as the test database, and assumed that it was a run's fork. The extension's guide had the same mistake:
it set `TEST.NAME` to the branch. The Node.js example migrated whatever `DATABASE_URL` named.

## Fix

The backend always creates a fork with a random name, and tests only on that. So two processes, such as the workers of pytest-xdist, never share a fork.
The guide sets no `TEST.NAME`, and the Node.js example requires `PAGEFORK_BRANCH`, as the Rails recipe and the pipeline already did. The pytest example always forks.

A model tester of this fix found that a second alias of the branch stayed on it, if it had connected before the test setup. The backend now closes that connection.

## Rejected options

Checking that the branch has a TTL would still flush a pull request's preview branch.

## Tests

`keep_the_configured_branch_out_of_django_tests` and `move_an_open_django_alias_to_the_test_fork` in the `sqlite` tests.

## Cost

Under `branch run`, the tests no longer migrate the run's own fork. A project has to copy the backend again.
