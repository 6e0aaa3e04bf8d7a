"""An overloaded query node refuses forks, so that throughput holds and no admitted job fails.

A cluster on two cores gets 60 PostgreSQL branch jobs a second, which is several times its capacity. The control sends 4 a second.
Needs about 5 GB of memory.
"""

from harness import IS_CONTROL, check_promise, run_script, start_cluster
from stress_support import restrict_cores, run_branch_jobs

JOBS_PER_SECOND = 4 if IS_CONTROL else 60
DURATION_SECONDS = 25


def main() -> None:
    restrict_cores(2)
    with start_cluster("--query-nodes", "2") as cluster:
        flags = [
            "--engine=postgres",
            "--tenants=6",
            f"--rate={JOBS_PER_SECOND}",
            "--warm-up=1",
            f"--duration={DURATION_SECONDS}",
            "--max-active-jobs=400",
        ]
        report, job_lines = run_branch_jobs(cluster, cluster.query_urls, *flags)
        refused_fork_count = report["latencies"].get("refusal", {}).get("count", 0)
        # refused_jobs also counts the jobs that --max-active-jobs kept from the cluster, and failed_jobs includes both kinds.
        failed_count = report["failed_jobs"] - report["refused_jobs"]
        print(
            f"the cluster refused {refused_fork_count} forks, and {report['verified_jobs'] / DURATION_SECONDS:.1f} jobs a second succeeded"
        )
        check_promise(
            failed_count == 0, f"{failed_count} of {failed_count + report['verified_jobs']} admitted jobs failed: {job_lines[:1]}"
        )


run_script(main, depends_on_timing=True)
