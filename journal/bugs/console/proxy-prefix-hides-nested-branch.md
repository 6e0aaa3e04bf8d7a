# Behind a proxy with a path prefix, a branch with a slash could not be selected

**Found by** a model tester of a production deployment, as a suspicion: the CLI created `feature/x`, but could not show or delete it. It was reproduced behind nginx.

**Cause.** To remove a prefix, nginx decodes the path, and forwards `%2F` as `/`. No REST route matched.

**Fix.** REST paths accept `~` for a slash, as SQL URLs do, and the CLI and the console send it. Accepting a plain `/` lost, because `a/history` is ambiguous.

**Test.** `select_a_nested_branch_without_an_encoded_slash` in the deployment tests.

**Cost.** For such names, this release's CLI needs this release's query nodes.
