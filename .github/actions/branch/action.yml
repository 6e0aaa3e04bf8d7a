name: Pagefork branch
description: Create a database branch for a pull request, and delete it when the pull request closes.

inputs:
  url:
    description: The base URL of a query node.
    required: true
  token:
    description: A fork token or the tenant token. Use the same one to create and to delete.
    required: true
  tenant:
    description: The tenant's name.
    required: true
  branch:
    description: The branch's name. Any Git branch name in UTF-8 is valid.
    default: pr-${{ github.event.pull_request.number || github.run_id }}
  parent:
    description: The branch to fork.
    default: main
  ttl-seconds:
    description: The branch expires this long after the last run that created or reused it.
    default: "604800"
  setup-key:
    description: >-
      Runs with the same token, parent and key fork one shared result of `setup`, which is kept for an hour.
      Use a hash of the migrations. It needs `pagefork` on the PATH.
    default: ""
  setup:
    description: A shell command that prepares the branch in DATABASE_URL, such as a migration. It needs `setup-key`.
    default: ""
  operation:
    description: >-
      `create` reuses an existing branch, `recreate` replaces it with a new fork, `reset` gives it the parent's data
      and keeps its tokens, and `delete` deletes it. `diff` writes its changes into the job's summary, and needs
      `pagefork` on the PATH.
    default: ${{ github.event.action == 'closed' && 'delete' || 'create' }}

outputs:
  branch:
    description: The branch's name.
    value: ${{ steps.branch.outputs.branch }}
  url:
    description: The branch's URL, which holds no credential.
    value: ${{ steps.branch.outputs.url }}
  token:
    description: A token for this branch alone. It is masked in the log.
    value: ${{ steps.branch.outputs.token }}

runs:
  using: composite
  steps:
    - id: branch
      shell: bash
      # Inputs pass through the environment, because a branch name may contain shell syntax.
      env:
        PAGEFORK_URL: ${{ inputs.url }}
        PAGEFORK_TOKEN: ${{ inputs.token }}
        PAGEFORK_TENANT: ${{ inputs.tenant }}
        PAGEFORK_BRANCH: ${{ inputs.branch }}
        PAGEFORK_PARENT: ${{ inputs.parent }}
        PAGEFORK_TTL_SECONDS: ${{ inputs.ttl-seconds }}
        PAGEFORK_SETUP_KEY: ${{ inputs.setup-key }}
        PAGEFORK_SETUP: ${{ inputs.setup }}
        PAGEFORK_OPERATION: ${{ inputs.operation }}
      run: bash "$GITHUB_ACTION_PATH/branch.sh"
