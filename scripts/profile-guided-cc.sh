#!/usr/bin/env bash
# The C compiler of build-optimized.sh: GCC, with PAGEFORK_PROFILE_CFLAGS for SQLite and mimalloc.
# CFLAGS would also apply to the cryptography libraries, which must be compiled as their authors tested.
set -euo pipefail

case ${!#} in
  */sqlite3.c | */static.c)
    # GCC derives a profile's path from the object file's, which differs between the two builds.
    # shellcheck disable=SC2086
    exec gcc "$@" $PAGEFORK_PROFILE_CFLAGS \
      -dumpdir "$PAGEFORK_PROFILE_DIRECTORY/" -dumpbase "$(basename "${!#}" .c)"
    ;;
  *) exec gcc "$@" ;;
esac
