"""A copy is refused if an `xml` value in an array begins with two newlines. With --control, it has none."""

from copy_support import check_detached_copy
from harness import IS_CONTROL, run_script

PREFIX = "" if IS_CONTROL else "\n\n"

run_script(lambda: check_detached_copy(f"CREATE TABLE documents AS SELECT ARRAY['{PREFIX}<a/>'::xml]", "other values"))
