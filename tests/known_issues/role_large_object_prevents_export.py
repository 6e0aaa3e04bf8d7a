"""On version 15, one large object of an application's role makes export and --detach fail for the admin and tenant tokens."""

from applications_support import format_url, run_sql
from harness import IS_CONTROL, check_promise, run_script, start_cluster
from reports_support import create_postgres_tenant


def main() -> None:
    with start_cluster() as cluster:
        create_postgres_tenant(cluster, "shop", 18 if IS_CONTROL else 15)
        run_sql(format_url(cluster, "shop~main"), "CREATE ROLE app LOGIN PASSWORD 'secret'")
        run_sql(format_url(cluster, "shop~main~~app", "secret"), "SELECT lo_from_bytea(0, 'invoice')")
        commands = {
            "export": ["export", "shop", "main", cluster.directory / "shop.dump"],
            "--detach": ["branch", "create", "shop", "detached", "--detach"],
            "--template": ["tenant", "create", "shop-copy", "--template", "shop"],
        }
        results = {name: cluster.run_command(*arguments, check=False) for name, arguments in commands.items()}
        problems = [
            f"{name}: {result.stderr.rpartition('ERROR: ')[2].splitlines()[0].strip()}"
            for name, result in results.items()
            if result.returncode
        ]
        check_promise(not problems, "; ".join(problems))


run_script(main)
