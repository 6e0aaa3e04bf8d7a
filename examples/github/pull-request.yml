# Copy this file to .github/workflows/, and Pagefork's .github/actions/branch/ to
# .github/actions/pagefork-branch/.
name: Test on a database branch

on:
  pull_request:
    types: [opened, reopened, synchronize, closed]

concurrency: database-${{ github.event.pull_request.number }}

jobs:
  test:
    runs-on: ubuntu-latest
    steps:
      - uses: actions/checkout@v4
      - id: database
        uses: ./.github/actions/pagefork-branch
        with:
          url: ${{ vars.PAGEFORK_URL }}
          token: ${{ secrets.PAGEFORK_TOKEN }}
          tenant: acme
      - if: github.event.action != 'closed'
        run: npm ci && npm test
        env:
          DATABASE_URL: ${{ steps.database.outputs.url }}
          PAGEFORK_BRANCH: ${{ steps.database.outputs.branch }}
          PAGEFORK_TOKEN: ${{ steps.database.outputs.token }}
