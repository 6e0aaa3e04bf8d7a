"""A copy is refused if a default is an array of a domain, whose check calls a function that the dump creates later.

With --control, the default is a column's, which follows all functions.
"""

from copy_support import check_detached_copy
from harness import IS_CONTROL, run_script

SETUP = """CREATE FUNCTION trim_text(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT trim($1)';
    CREATE FUNCTION is_trimmed(text) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT public.trim_text($1) = $1';
    CREATE DOMAIN tag AS text CHECK (is_trimmed(VALUE));"""
DEFINITION = "CREATE TABLE posts (tags tag[] DEFAULT '{new}')" if IS_CONTROL else "CREATE DOMAIN tags AS tag[] DEFAULT '{new}'"

run_script(lambda: check_detached_copy(SETUP + DEFINITION, "trim_text(text) does not exist"))
