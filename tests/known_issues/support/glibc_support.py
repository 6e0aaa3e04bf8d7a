"""Replaces Debian 12's glibc 2.36 with 2.39 in a private mount namespace."""

import ctypes
import subprocess

from harness import INSTALL_DIRECTORY

CLONE_NEWNS = 0x20000
MS_BIND = 0x1000
GLIBC_DIRECTORY = INSTALL_DIRECTORY / "glibc/x86_64-conda-linux-gnu/sysroot/lib64"
# glibc 2.39 classifies it as a letter, and 2.36 does not.
NEW_LETTER = "\U00011f04"


def replace_glibc() -> None:
    """Affects only this process's later children. No program can start between the mounts, so they are system calls."""
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    target_paths = {name: f"/usr/lib/x86_64-linux-gnu/{name}" for name in ["libc.so.6", "libm.so.6", "ld-linux-x86-64.so.2"]}
    target_paths["locale/C.utf8"] = "/usr/lib/locale/C.utf8"
    for name, target_path in target_paths.items():
        if libc.mount(bytes(GLIBC_DIRECTORY / name), target_path.encode(), None, ctypes.c_ulong(MS_BIND), None):
            raise OSError(ctypes.get_errno(), f"cannot mount {name} on {target_path}")
