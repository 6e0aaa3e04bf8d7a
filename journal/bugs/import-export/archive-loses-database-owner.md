# An archive's import lost its database's owner and grants

**Found by** a model tester of applications. After the guide's steps for a move from Neon, the application's role could not run a migration, and a role without `CONNECT` could log in.

**Cause.** The import took only the locale and the settings from the archive's entry for its database.

**Fix.** An empty target also gets the owner and the grants, as from a script of `pg_dump --create`. A target with objects keeps its own.

**Test.** `copies::apply_the_owner_and_grants_of_an_archive`.
