# A stored setting of an extension prevented a copy

Found by a model tester of the tools. With `ALTER ROLE app SET pg_trgm.similarity_threshold`, `--detach` failed with `permission denied to set parameter`.

## Cause

The copy's session had not loaded the extension's module, so the name was a placeholder, which only a superuser can store.

## Fix

Before such a statement, the server's library loads the module of the name's prefix, if a tenant may create that extension.

## Test

`roles::store_the_setting_of_an_extension_that_is_not_loaded` in `tests/system/postgres`.

## Cost

Such a statement reads every extension's control file.
