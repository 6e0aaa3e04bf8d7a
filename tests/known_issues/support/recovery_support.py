"""Helpers for the scripts of PostgreSQL's recovery."""

from harness import ARGUMENTS

MAJOR_VERSION = next((int(argument) for argument in ARGUMENTS if argument.isdigit()), 18)
