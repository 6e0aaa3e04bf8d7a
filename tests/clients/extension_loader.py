"""Registers the extension's VFS for every later connection of the process."""

import os
import sqlite3


def load_extension() -> None:
    connection = sqlite3.connect(":memory:")
    connection.enable_load_extension(True)
    connection.load_extension(os.environ["PAGEFORK_EXTENSION"])
    connection.close()
