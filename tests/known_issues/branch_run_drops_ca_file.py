"""The variables of `branch run` suffice for `pagefork sql`.

The cluster has a private CA, which the runner gets in --ca-file. With --control, it gets SSL_CERT_FILE instead.
"""

import subprocess

from harness import IS_CONTROL, check_promise, create_temporary_directory, run_script, start_cluster

OPENSSL_COMMAND = (
    "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
)


def main() -> None:
    with create_temporary_directory() as directory:
        certificate_path, key_path = str(directory / "certificate.pem"), str(directory / "key.pem")
        subprocess.run([*OPENSSL_COMMAND.split(), "-out", certificate_path, "-keyout", key_path], check=True, capture_output=True)
        with start_cluster("--tls-cert", certificate_path, "--tls-key", key_path) as cluster:
            if IS_CONTROL:
                cluster.environment["SSL_CERT_FILE"] = certificate_path
            options = [] if IS_CONTROL else ["--ca-file", certificate_path]
            cluster.run_command("tenant", "create", "acme", *options)
            command = ["sh", "-c", '"$0" sql "$PAGEFORK_TENANT" "$PAGEFORK_BRANCH" "SELECT 1"', cluster.binary]
            result = cluster.run_command("branch", "run", "acme", *options, "--", *command, check=False)
            check_promise(result.returncode == 0, f"`pagefork sql` inside `branch run` failed: {result.stderr!r}")


run_script(main)
