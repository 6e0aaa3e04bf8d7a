"""A PostgreSQL tenant that has used its share of nearly full storage disks cannot DELETE a row."""

import runpy

from harness import ARGUMENTS

ARGUMENTS.append("delete")
runpy.run_module("rationed_postgres_tenant_hangs")
