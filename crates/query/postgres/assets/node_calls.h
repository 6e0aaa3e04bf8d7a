/*
 * Calls from a backend to its query node. A call is the lookup of a name in the data directory, and
 * its result is the lookup's errno. crates/query/volume/src/fuse/target.rs has the other side.
 */
#pragma once
#include <errno.h>
#include <stdio.h>
#include <unistd.h>

/* The kernel would cache ENOENT. */
enum { CALL_SUCCEEDED = EEXIST };

static int call_node(const char *method) {
    char name[64];
    /* The kernel serializes the lookups of one name. */
    snprintf(name, sizeof name, "pagefork.call.%s.%d", method, getpid());
    access(name, F_OK);
    return errno;
}
