"""`branch run` delivers each signal to its command as if the command ran directly.

Usage: branch_run_signals.py [terminal|nohup|ctrl_c] [--control]     (default: every case)

terminal: standard input is a terminal, as under `docker run -t`, and a supervisor sends SIGINT to the process.
nohup:    the caller ignores SIGHUP, and its process group gets SIGHUP.
ctrl_c:   standard input is redirected, and the user presses Ctrl-C once.
With --control, the command runs without `branch run`.
"""

import fcntl
import os
import pty
import signal
import subprocess
import sys
import termios
from contextlib import suppress

from harness import ARGUMENTS, IS_CONTROL, Cluster, check_promise, run_script, start_cluster, wait_until

# Exits with 10 plus the number of SIGINTs that it received within 3 s.
COMMAND_SOURCE = """
import pathlib, signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
pathlib.Path(sys.argv[1]).touch()
interrupt_count, deadline = 0, time.monotonic() + 3
while time.monotonic() < deadline:
    interrupt_count += signal.sigtimedwait([signal.SIGINT], 0) is not None
sys.exit(10 + interrupt_count)
"""
EXPECTED_STATUSES = {"terminal": 11, "nohup": 10, "ctrl_c": 11}
STATUS_DESCRIPTIONS = {
    10: "ran to its end without a signal",
    11: "received one SIGINT",
    12: "received two SIGINTs",
    129: "was killed by SIGHUP",
}


def run_case(cluster: Cluster, case: str) -> int:
    ready_path = cluster.directory / f"ready-{case}"
    command = [sys.executable, "-c", COMMAND_SOURCE, ready_path]
    if not IS_CONTROL:
        command = [cluster.binary, "branch", "run", "acme", "--", *command]
    if case == "nohup":
        command = ["nohup", *command]
    controller_descriptor, terminal_descriptor = pty.openpty()

    def attach_terminal() -> None:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        fcntl.ioctl(terminal_descriptor, termios.TIOCSCTTY, 0)

    standard_input = terminal_descriptor if case == "terminal" else subprocess.DEVNULL
    process = subprocess.Popen(
        command,
        env=cluster.environment,
        stdin=standard_input,
        stdout=subprocess.DEVNULL,
        start_new_session=True,
        preexec_fn=attach_terminal,
    )
    try:
        wait_until(ready_path.exists, 60, "command start")
        if case == "terminal":
            process.send_signal(signal.SIGINT)
        elif case == "nohup":
            os.killpg(process.pid, signal.SIGHUP)
        else:
            os.write(controller_descriptor, b"\x03")
        return process.wait(60)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        os.close(controller_descriptor)
        os.close(terminal_descriptor)


def main() -> None:
    with start_cluster() as cluster:
        cluster.run_command("tenant", "create", "acme")
        problems = []
        for case in ARGUMENTS or EXPECTED_STATUSES:
            exit_status, expected_status = run_case(cluster, case), EXPECTED_STATUSES[case]
            if exit_status != expected_status:
                description = STATUS_DESCRIPTIONS.get(exit_status, "failed")
                problems.append(
                    f"{case}: the command {description} (status {exit_status}), expected: {STATUS_DESCRIPTIONS[expected_status]}"
                )
        check_promise(not problems, "; ".join(problems))


run_script(main, depends_on_timing=True)
