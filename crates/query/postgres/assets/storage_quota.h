/*
 * Refuses statements at the storage quota. The log accepts all that the server has written, because a
 * failed write of WAL is a crash. DROP and TRUNCATE are never refused.
 *
 * Invariant: a statement leaves `is_freeing_space` as it found it, also if it fails.
 */
#pragma once
#include <string.h>

#include "import_commands.h"
#include "node_calls.h"
#include "read_only_hooks.h"
#include "server_api.h"

/* The values are the node's results. */
enum { QUOTA_REACHED = EDQUOT, RESERVE_EXHAUSTED = ENOSPC };
enum { STORAGE_STATE_TTL_MICROS = 10000 };

/* These extend relations in order to free space: with metapages, maps, catalog rows or a compact copy. */
static const char *const FREEING_COMMANDS[] = {"DROP *", "TRUNCATE TABLE", "VACUUM", NULL};
/* These may use the reserve. */
static const char *const RESERVE_COMMANDS[] = {"ALTER TABLE", "ANALYZE", "REINDEX", "VACUUM", NULL};
static const char *const RESERVE_FUNCTIONS[] = {"lo_truncate*", "lo_unlink", "nextval", "setval", NULL};
static const char *const INSERTING_FUNCTIONS[] = {
    "lo_creat*", "lo_from_bytea", "lo_put", "lowrite", "pg_logical_emit_message", NULL,
};

/* Whether the process may extend relations at the quota. */
static bool is_freeing_space;
/* Whether a query has begun to write a permanent table since the last top-level command began. */
static bool has_writing_query;

/* Also reports `is_freeing_space` to the node. */
static int fetch_storage_state(void) {
    static int state;
    static int64_t fetch_time;
    static bool was_freeing_space;
    /* A function or a foreign key can run a nested statement for each row. */
    if (is_freeing_space != was_freeing_space || fetch_time <= GetCurrentStatementStartTimestamp() ||
        (uint64_t)(GetCurrentTimestamp() - fetch_time) > STORAGE_STATE_TTL_MICROS) {
        state = call_node(is_freeing_space ? "begin_freeing" : "begin_write");
        fetch_time = GetCurrentTimestamp();
        was_freeing_space = is_freeing_space;
    }
    return state;
}

static void set_freeing_space(bool new_value) {
    if (is_freeing_space != new_value) {
        is_freeing_space = new_value;
        fetch_storage_state();
    }
}

/* Runs `call` with `is_freeing_space` set to `value`. This is PG_TRY with PG_FINALLY. */
#define RUN_WITH_FREEING_SPACE(value, call)                 \
    do {                                                    \
        const bool outer_value = is_freeing_space;          \
        sigjmp_buf handler;                                 \
        sigjmp_buf *outer_handler = PG_exception_stack;     \
        void *outer_context = error_context_stack;          \
        set_freeing_space(value);                           \
        if (sigsetjmp(handler, 0) != 0) {                   \
            PG_exception_stack = outer_handler;             \
            error_context_stack = outer_context;            \
            set_freeing_space(outer_value);                 \
            record_import_error();                          \
            pg_re_throw();                                  \
        }                                                   \
        PG_exception_stack = &handler;                      \
        call;                                               \
        PG_exception_stack = outer_handler;                 \
        set_freeing_space(outer_value);                     \
    } while (false)

static void check_storage_state(int state, bool may_use_reserve, const char *operation) {
    if (state == RESERVE_EXHAUSTED) {
        raise_error(DISK_FULL,
                    "cannot execute %s: the tenant has used up its quota max_storage_bytes and the "
                    "reserve for deletions, or its share of nearly full storage disks; DROP and "
                    "TRUNCATE still work",
                    operation);
    } else if (state == QUOTA_REACHED && !may_use_reserve) {
        raise_error(DISK_FULL,
                    "cannot execute %s: the tenant has reached its quota max_storage_bytes, or "
                    "its share of nearly full storage disks; delete branches, or delete data and "
                    "lower retention_seconds",
                    operation);
    }
}

static bool is_temporary_relation(uint32_t relation_id) {
    return isAnyTempNamespace(get_rel_namespace(relation_id));
}

static void check_relation_quota(uint32_t relation_id, const struct RequiredAccess *access) {
    /* A row lock requires ACL_UPDATE too, but names no column. */
    if ((access->privileges & (ACL_INSERT | ACL_UPDATE | ACL_DELETE)) != 0 &&
        !is_temporary_relation(relation_id)) {
        bool adds_rows = (access->privileges & ACL_INSERT) != 0 || access->updated_columns != NULL;
        /* A trigger, such as that of ON DELETE SET NULL, is a part of an accepted statement. */
        bool may_use_reserve = !adds_rows || pg_trigger_depth(NULL) > 0;
        check_storage_state(fetch_storage_state(), may_use_reserve, "a write");
        has_writing_query = true;
    }
}

static void check_command_quota(void *statement) {
    const char *command = GetCommandTagName(CreateCommandTag(statement));
    if (matches_any_pattern(command, RESERVE_COMMANDS)) {
        check_storage_state(fetch_storage_state(), true, command);
    } else if (!matches_any_pattern(command, FREEING_COMMANDS) &&
               GetCommandLogLevel(statement) == LOGSTMT_DDL) {
        check_storage_state(fetch_storage_state(), false, command);
    }
}

/* Returns whether the function is a built-in one that writes. */
static bool check_function_quota(uint32_t function_id) {
    bool is_writing = false;
    if (function_id < FIRST_GENERATED_ID && func_volatile(function_id) == PROVOLATILE_VOLATILE) {
        char *name = get_func_name(function_id);
        bool may_use_reserve = matches_any_pattern(name, RESERVE_FUNCTIONS);
        is_writing = may_use_reserve || matches_any_pattern(name, INSERTING_FUNCTIONS);
        if (is_writing) {
            set_freeing_space(is_freeing_space && may_use_reserve);
            check_storage_state(fetch_storage_state(), may_use_reserve, name);
        }
        pfree(name);
    }
    return is_writing;
}

static void run_utility(void *statement, const char *text, bool is_tree_read_only, int context,
                        void *parameters, void *environment, void *receiver, void *completion) {
    const char *command = GetCommandTagName(CreateCommandTag(statement));
    has_writing_query &= context != PROCESS_UTILITY_TOPLEVEL;
    RUN_WITH_FREEING_SPACE(context == PROCESS_UTILITY_SUBCOMMAND
                               ? is_freeing_space
                               : matches_any_pattern(command, FREEING_COMMANDS),
                           standard_ProcessUtility(statement, text, is_tree_read_only, context,
                                                   parameters, environment, receiver, completion));
}

/*
 * The queries of a TRUNCATE trigger do not share its exemption. Without a writing query nothing
 * changes, because VACUUM FULL can run an index function's query for each row.
 */
#if MAJOR_VERSION >= 18
static void run_executor(void *query, int direction, uint64_t row_count) {
    RUN_WITH_FREEING_SPACE(is_freeing_space && !has_writing_query,
                           standard_ExecutorRun(query, direction, row_count));
}
#else
static void run_executor(void *query, int direction, uint64_t row_count, bool runs_once) {
    RUN_WITH_FREEING_SPACE(is_freeing_space && !has_writing_query,
                           standard_ExecutorRun(query, direction, row_count, runs_once));
}
#endif

/* Runs AFTER triggers and the rest of each data-modifying WITH query. */
static void finish_executor(void *query) {
    RUN_WITH_FREEING_SPACE(is_freeing_space && !has_writing_query, standard_ExecutorFinish(query));
}
