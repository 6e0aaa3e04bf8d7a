/*
 * A library that every session preloads. It enforces rules that no setting can, because a session can
 * change its settings:
 *
 * - A commit waits for its WAL flush, also with synchronous_commit=off.
 * - A session that starts with pagefork.read_only=on cannot write, notify or take an advisory lock,
 *   also not through a SECURITY DEFINER function or a privilege granted to PUBLIC.
 * - The page file system learns of a schema change before its commit record is written.
 */
#include <stdint.h>
#include <string.h>
#include <unistd.h>

#include "magic_block.h"

/* utils/elog.h and utils/errcodes.h (SQLSTATE 25006) */
enum { ERROR = 21, READ_ONLY_SQL_TRANSACTION = 2 + (5 << 6) + (6 << 24) };
/* access/xact.h */
enum { XACT_EVENT_ABORT = 2, XACT_EVENT_PRE_COMMIT = 5, XACT_EVENT_PRE_PREPARE = 7 };
enum { SYNCHRONOUS_COMMIT_OFF = 0 };
/* catalog/objectaccess.h, tcop/tcopprot.h and tcop/utility.h */
enum { OAT_DROP = 1, OAT_POST_ALTER = 2, OAT_FUNCTION_EXECUTE = 4 };
enum { LOGSTMT_DDL = 1, PROCESS_UTILITY_SUBCOMMAND = 3 };
/* catalog/pg_class.h, catalog/pg_database.h and access/transam.h */
enum { PG_CLASS_ID = 1259, PG_DATABASE_ID = 1262, FIRST_GENERATED_ID = 10000 };

typedef void StartExecutor(void *query, int flags);
typedef void ProcessUtility(void *statement, const char *text, bool is_tree_read_only, int context,
                            void *parameters, void *environment, void *receiver, void *completion);
typedef void AccessObject(int access, uint32_t class_id, uint32_t object_id, int column_number,
                          void *argument);

extern bool errstart(int level, const char *domain);
extern int errcode(int sqlstate);
extern int errmsg_internal(const char *format, ...);
extern void errfinish(const char *file_name, int line_number, const char *function_name);
extern const char *GetConfigOption(const char *name, bool is_optional, bool is_restricted);
extern void RegisterXactCallback(void (*callback)(int event, void *argument), void *argument);
extern uint32_t GetTopTransactionIdIfAny(void);
extern void ForceSyncCommit(void);
extern int CreateCommandTag(void *statement);
extern const char *GetCommandTagName(int tag);
extern int GetCommandLogLevel(void *statement);
extern char *get_func_name(uint32_t function_id);
extern uint32_t get_rel_namespace(uint32_t relation_id);
extern bool isAnyTempNamespace(uint32_t namespace_id);
extern void pfree(void *pointer);
extern StartExecutor standard_ExecutorStart, *ExecutorStart_hook;
extern ProcessUtility standard_ProcessUtility, *ProcessUtility_hook;
extern AccessObject *object_access_hook;
extern int synchronous_commit;
extern bool XactReadOnly;

/* What a read-only transaction permits, although it writes WAL or notifies other sessions. */
static const char *const WRITING_COMMANDS[] = {
    "ANALYZE", "CHECKPOINT", "CLUSTER", "NOTIFY", "REINDEX", "VACUUM", NULL,
};
static const char *const WRITING_FUNCTIONS[] = {
    "brin_desummarize_range", "brin_summarize_new_values", "brin_summarize_range",
    "gin_clean_pending_list", "lo_creat", "lo_create", "lo_from_bytea", "lo_put", "lo_truncate",
    "lo_truncate64", "lo_unlink", "lowrite", "pg_current_xact_id", "pg_logical_emit_message",
    "pg_notify", "txid_current", NULL,
};
/* An advisory lock, in either mode, would block the sessions that write. */
static const char *const LOCKING_FUNCTIONS[] = {
    "pg_advisory_lock", "pg_advisory_lock_shared", "pg_advisory_xact_lock",
    "pg_advisory_xact_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared",
    "pg_try_advisory_xact_lock", "pg_try_advisory_xact_lock_shared", NULL,
};

static bool is_read_only;
/* Of the relations that statements have affected. */
static unsigned permanent_count, temporary_count;
/* The last one that was created or altered. Its row is visible only after the statement. */
static uint32_t changed_relation_id;
/* Of the current transaction. */
static enum { SCHEMA_UNCHANGED, SCHEMA_CHANGED, SCHEMA_CHANGE_REPORTED } schema_state;

static void refuse_write(const char *operation) {
    if (errstart(ERROR, NULL)) {
        errcode(READ_ONLY_SQL_TRANSACTION);
        errmsg_internal("cannot execute %s with a read-only token", operation);
        errfinish(__FILE__, __LINE__, __func__);
    }
}

static void refuse_if_listed(const char *name, const char *const *names) {
    for (; *names != NULL; names++) {
        if (strcmp(name, *names) == 0) {
            refuse_write(name);
        }
    }
}

/* The file does not exist. The lookup of its name in the data directory is the message. */
static void report_schema_change(void) {
    access("pagefork.schema_change", F_OK);
    schema_state = SCHEMA_CHANGE_REPORTED;
}

static void handle_transaction_event(int event, void *argument) {
    (void)argument;
    bool is_commit = event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE;
    /* Every change to a table or catalog needs a transaction ID. */
    if (is_commit && GetTopTransactionIdIfAny() != 0) {
        if (is_read_only) {
            refuse_write("a write");
        }
        if (synchronous_commit == SYNCHRONOUS_COMMIT_OFF) {
            ForceSyncCommit();
        }
        if (schema_state == SCHEMA_CHANGED) {
            report_schema_change();
        }
    }
    if (is_commit || event == XACT_EVENT_ABORT) {
        schema_state = SCHEMA_UNCHANGED;
    }
}

static void start_read_only_executor(void *query, int flags) {
    XactReadOnly = true;
    standard_ExecutorStart(query, flags);
}

static void process_read_only_utility(void *statement, const char *text, bool is_tree_read_only,
                                      int context, void *parameters, void *environment,
                                      void *receiver, void *completion) {
    refuse_if_listed(GetCommandTagName(CreateCommandTag(statement)), WRITING_COMMANDS);
    XactReadOnly = true;
    standard_ProcessUtility(statement, text, is_tree_read_only, context, parameters, environment,
                            receiver, completion);
    /* The statement may have been SET TRANSACTION READ WRITE. */
    XactReadOnly = true;
    /* It may also have been LOCK TABLE in the mode that is written to the WAL. */
    if (GetTopTransactionIdIfAny() != 0) {
        refuse_write("a write");
    }
}

static void check_function_call(int access, uint32_t class_id, uint32_t object_id, int column_number,
                                void *argument) {
    (void)class_id, (void)column_number, (void)argument;
    if (access == OAT_FUNCTION_EXECUTE && object_id < FIRST_GENERATED_ID) {
        char *name = get_func_name(object_id);
        refuse_if_listed(name, WRITING_FUNCTIONS);
        refuse_if_listed(name, LOCKING_FUNCTIONS);
        pfree(name);
    }
}

static void count_relation(uint32_t relation_id) {
    uint32_t namespace_id = get_rel_namespace(relation_id);
    if (namespace_id != 0) {
        *(isAnyTempNamespace(namespace_id) ? &temporary_count : &permanent_count) += 1;
    }
}

static void record_object_change(int access, uint32_t class_id, uint32_t object_id,
                                 int column_number, void *argument) {
    (void)column_number, (void)argument;
    if (class_id == PG_DATABASE_ID && access == OAT_DROP) {
        /* The database becomes unusable before the commit. */
        report_schema_change();
    } else if (class_id == PG_CLASS_ID && access == OAT_DROP) {
        count_relation(object_id);
    } else if (class_id == PG_CLASS_ID && access <= OAT_POST_ALTER) {
        changed_relation_id = object_id;
    }
}

/* A definition is a schema change, unless it affects relations and all of them are temporary. */
static void detect_schema_change(void *statement, const char *text, bool is_tree_read_only,
                                 int context, void *parameters, void *environment, void *receiver,
                                 void *completion) {
    bool is_definition =
        context != PROCESS_UTILITY_SUBCOMMAND && GetCommandLogLevel(statement) == LOGSTMT_DDL;
    unsigned previous_permanent_count = permanent_count, previous_temporary_count = temporary_count;
    if (is_definition) {
        changed_relation_id = 0;
    }
    standard_ProcessUtility(statement, text, is_tree_read_only, context, parameters, environment,
                            receiver, completion);
    if (is_definition && schema_state == SCHEMA_UNCHANGED) {
        count_relation(changed_relation_id);
        if (permanent_count != previous_permanent_count ||
            temporary_count == previous_temporary_count) {
            schema_state = SCHEMA_CHANGED;
        }
    }
}

void _PG_init(void) {
    const char *setting = GetConfigOption("pagefork.read_only", true, false);
    is_read_only = setting != NULL && strcmp(setting, "on") == 0;
    RegisterXactCallback(handle_transaction_event, NULL);
    /* No other library has set a hook yet, so there is no earlier one to call. */
    ExecutorStart_hook = is_read_only ? start_read_only_executor : NULL;
    ProcessUtility_hook = is_read_only ? process_read_only_utility : detect_schema_change;
    object_access_hook = is_read_only ? check_function_call : record_object_change;
}
