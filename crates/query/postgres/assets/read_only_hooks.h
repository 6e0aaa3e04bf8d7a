/*
 * The hooks of a read token's session. It cannot write, notify, or take a transaction ID or an
 * advisory lock, also not through a SECURITY DEFINER function or a privilege granted to PUBLIC.
 *
 * Each statement starts in a read-only transaction. A session can leave that mode within a statement,
 * so the check of function calls does not depend on it.
 */
#pragma once
#include <fnmatch.h>
#include <string.h>

#include "server_api.h"

/* What a read-only transaction permits, although it writes WAL or notifies other sessions. */
static const char *const WRITING_COMMANDS[] = {
    "ANALYZE", "CHECKPOINT", "CLUSTER", "NOTIFY", "REINDEX", "VACUUM", NULL,
};
/* These take a transaction ID, although they are not volatile. */
static const char *const WRITING_STABLE_FUNCTIONS[] = {"pg_current_xact_id", "txid_current", NULL};
/* Every other volatile built-in function is refused. */
static const char *const READING_VOLATILE_FUNCTIONS[] = {
    "amvalidate", "array_sample", "array_shuffle", "clock_timestamp", "current_query", "currtid2",
    "currval", "cursor_to_xml*", "gen_random_uuid", "lastval", "lo_close", "lo_get", "lo_lseek*",
    "lo_open", "lo_tell*", "loread", "pg_*_size", "pg_*blocking_pids", "pg_*collation_actual_version",
    "pg_advisory_unlock*", "pg_cancel_backend", "pg_control_*", "pg_current_*", "pg_export_snapshot",
    "pg_get_*", "pg_is_*", "pg_jit_available", "pg_last_*", "pg_lock_status", "pg_ls_*",
    "pg_notification_queue_usage", "pg_partition_*", "pg_prepared_xact", "pg_read_file",
    "pg_sequence_last_value", "pg_sleep*", "pg_stat_clear_snapshot", "pg_stat_force_next_flush",
    "pg_stat_get_*", "pg_terminate_backend", "pg_xact_*", "query_to_xml*", "random*", "set_config",
    "setseed", "timeofday", "ts_rewrite", "ts_stat", "txid_status", "uuidv?", NULL,
};

static void refuse_write(const char *operation) {
    raise_error(READ_ONLY_SQL_TRANSACTION, "cannot execute %s with a read-only token", operation);
}

static bool matches_any_pattern(const char *name, const char *const *patterns) {
    while (*patterns != NULL && fnmatch(*patterns, name, 0) != 0) {
        patterns++;
    }
    return *patterns != NULL;
}

/*
 * EXPLAIN calls this for its inner statement when it runs. It then creates the table of CREATE TABLE
 * AS without testing whether the transaction is read-only.
 */
static void check_query(void *parse_state, struct Query *query, void *jumble_state) {
    (void)parse_state, (void)jumble_state;
    const char *command = GetCommandTagName(CreateCommandTag(query));
    if (GetCommandLogLevel(query) == LOGSTMT_DDL) {
        refuse_write(command);
    }
    /* As on a standby. The stronger modes block writers, and the strongest takes a transaction ID. */
    if (strcmp(command, "LOCK TABLE") == 0 &&
        ((struct LockStmt *)query->utility_statement)->lock_mode > ROW_EXCLUSIVE_LOCK) {
        refuse_write("LOCK TABLE in a mode above ROW EXCLUSIVE");
    }
}

static void start_read_only_executor(void *query, int flags) {
    XactReadOnly = true;
    standard_ExecutorStart(query, flags);
}

static void process_read_only_utility(void *statement, const char *text, bool is_tree_read_only,
                                      int context, void *parameters, void *environment,
                                      void *receiver, void *completion) {
    const char *command = GetCommandTagName(CreateCommandTag(statement));
    if (matches_any_pattern(command, WRITING_COMMANDS)) {
        refuse_write(command);
    }
    XactReadOnly = true;
    standard_ProcessUtility(statement, text, is_tree_read_only, context, parameters, environment,
                            receiver, completion);
    /* The statement may have been SET TRANSACTION READ WRITE. */
    XactReadOnly = true;
}

static void check_function_call(int access, uint32_t class_id, uint32_t object_id, int column_number,
                                void *argument) {
    (void)class_id, (void)column_number, (void)argument;
    if (access == OAT_FUNCTION_EXECUTE && object_id < FIRST_GENERATED_ID) {
        char *name = get_func_name(object_id);
        if (func_volatile(object_id) == PROVOLATILE_VOLATILE
                ? !matches_any_pattern(name, READING_VOLATILE_FUNCTIONS)
                : matches_any_pattern(name, WRITING_STABLE_FUNCTIONS)) {
            refuse_write(name);
        }
        pfree(name);
    }
}

static void install_read_only_hooks(void) {
    post_parse_analyze_hook = check_query;
    ExecutorStart_hook = start_read_only_executor;
    ProcessUtility_hook = process_read_only_utility;
    object_access_hook = check_function_call;
    /*
     * With pg_temp first in search_path, even current_schema() creates the temporary schema. A session
     * that already has an ID for it creates none. DISCARD locks the ID, so each session has its own.
     * initdb does not reach these IDs, and later objects have higher ones.
     */
    uint32_t unused_namespace_id = FIRST_NORMAL_ID - 1 - MyProcNumber;
    SetTempNamespaceState(unused_namespace_id, unused_namespace_id);
}
