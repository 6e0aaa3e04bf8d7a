/*
 * A library that the postmaster preloads. It prints the versions of the libraries that define the
 * order of text, as this process has loaded them. src/collations.rs reads the line.
 */
#define _GNU_SOURCE
#include <link.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "magic_block.h"

/* The file name ends in ICU's major version, with which its collations change. */
static int find_icu_name(struct dl_phdr_info *library, size_t size_bytes, void *result) {
    (void)size_bytes;
    const char *name = strstr(library->dlpi_name, "libicui18n");
    if (name != NULL) {
        *(const char **)result = name;
    }
    return name != NULL;
}

void _PG_init(void) {
    char libc_version[64] = "libc";
    const char *icu_name = "no ICU";
    confstr(_CS_GNU_LIBC_VERSION, libc_version, sizeof libc_version);
    dl_iterate_phdr(find_icu_name, &icu_name);
    fprintf(stderr, "collation libraries: %s, %s\n", libc_version, icu_name);
}
