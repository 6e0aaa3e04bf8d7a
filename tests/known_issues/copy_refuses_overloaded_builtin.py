"""A copy is refused if a definition needs a `search_path` on which a built-in operator has an overload. --control omits the overload."""

from copy_support import check_detached_copy
from harness import IS_CONTROL, run_script

SETUP = """CREATE EXTENSION citext; CREATE TABLE users (name citext, tags integer[]); CREATE TABLE bans (name citext);
    CREATE VIEW tagged_users AS SELECT name FROM users JOIN bans USING (name) WHERE tags @> ARRAY[1];"""

run_script(lambda: check_detached_copy(SETUP + ("" if IS_CONTROL else "CREATE EXTENSION intarray"), "cannot reproduce the function calls"))
