/*
 * Pg_magic_struct of fmgr.h. The libraries declare the few server symbols that they use, so that
 * building Pagefork needs no PostgreSQL headers. build.rs compiles each once for each MAJOR_VERSION,
 * and the server compares the magic block with its own before it calls anything else.
 */
#include <stdbool.h>

struct MagicBlock {
    int size_bytes, version, max_argument_count, max_index_key_count, name_bytes, is_float8_by_value;
    char abi_name[32];
#if MAJOR_VERSION >= 18
    const char *module_name, *module_version;
#endif
};

const struct MagicBlock *Pg_magic_func(void) {
    static const struct MagicBlock block = {
        .size_bytes = sizeof block,
        .version = MAJOR_VERSION * 100,
        .max_argument_count = 100,
        .max_index_key_count = 32,
        .name_bytes = 64,
        .is_float8_by_value = true,
        .abi_name = "PostgreSQL",
    };
    return &block;
}
