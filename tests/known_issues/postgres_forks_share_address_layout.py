"""Permanent PostgreSQL branches of a tenant have one address layout, so an address that leaks from one is valid in another.

Needs root. With --control, each branch belongs to another tenant.
"""

from contextlib import ExitStack
from pathlib import Path

from backup_support import SINGLE_NODES
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from instance_support import list_postmaster_pids
from postgres_support import create_branch, create_tenant, open_session

# An instance starts without a zygote if that answers late.
BRANCH_COUNT = 5


def read_stack_end(pid: int) -> str:
    [mapping] = [line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if line.endswith("[stack]")]
    return mapping.split()[0].partition("-")[2]


def main() -> None:
    with start_cluster(*SINGLE_NODES) as cluster, ExitStack() as sessions:
        stack_ends = set()
        for index in range(BRANCH_COUNT):
            tenant, branch = f"shop{index if IS_CONTROL else 0}", f"fork{index}"
            if IS_CONTROL or index == 0:
                create_tenant(cluster, tenant, 18)
            create_branch(cluster, tenant, branch)
            earlier_pids = list_postmaster_pids(cluster)
            sessions.enter_context(open_session(cluster, tenant, branch))
            [pid] = list_postmaster_pids(cluster) - earlier_pids
            stack_end = read_stack_end(pid)
            check_promise(stack_end not in stack_ends, f"the instances of {branch} and of an earlier branch have stack_end={stack_end}")
            stack_ends.add(stack_end)


run_script(main)
