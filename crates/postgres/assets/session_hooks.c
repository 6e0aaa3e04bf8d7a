/*
 * A library that every session preloads. It enforces two rules that no setting can, because a
 * session can change its settings:
 *
 * - A commit waits for its WAL flush, also with synchronous_commit=off.
 * - A session that starts with pagefork.read_only=on cannot write, also not through a
 *   SECURITY DEFINER function or a privilege granted to PUBLIC.
 *
 * It declares the few server symbols that it uses, so that building Pagefork needs no PostgreSQL
 * headers. build.rs compiles it once for each MAJOR_VERSION, and the server compares the magic
 * block with its own before it calls anything else.
 */
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

/* utils/elog.h, utils/errcodes.h (SQLSTATE 25006) and access/xact.h */
enum { ERROR = 21, READ_ONLY_SQL_TRANSACTION = 2 + (5 << 6) + (6 << 24) };
enum { XACT_EVENT_PRE_COMMIT = 5, XACT_EVENT_PRE_PREPARE = 7, SYNCHRONOUS_COMMIT_OFF = 0 };

typedef void StartExecutor(void *query, int flags);
typedef void ProcessUtility(void *statement, const char *text, bool is_tree_read_only, int context,
                            void *parameters, void *environment, void *receiver, void *completion);

extern bool errstart(int level, const char *domain);
extern int errcode(int sqlstate);
extern int errmsg_internal(const char *format, ...);
extern void errfinish(const char *file_name, int line_number, const char *function_name);
extern const char *GetConfigOption(const char *name, bool is_optional, bool is_restricted);
extern void RegisterXactCallback(void (*callback)(int event, void *argument), void *argument);
extern uint32_t GetTopTransactionIdIfAny(void);
extern void ForceSyncCommit(void);
extern StartExecutor standard_ExecutorStart, *ExecutorStart_hook;
extern ProcessUtility standard_ProcessUtility, *ProcessUtility_hook;
extern int synchronous_commit;
extern bool XactReadOnly;

/* Pg_magic_struct of fmgr.h */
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

static bool is_read_only;

static void check_commit(int event, void *argument) {
    (void)argument;
    bool is_commit = event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE;
    /* Every change to a table or catalog needs a transaction ID. */
    if (!is_commit || GetTopTransactionIdIfAny() == 0) {
        return;
    }
    if (is_read_only && errstart(ERROR, NULL)) {
        errcode(READ_ONLY_SQL_TRANSACTION);
        errmsg_internal("cannot commit a write with a read-only token");
        errfinish(__FILE__, __LINE__, __func__);
    }
    if (synchronous_commit == SYNCHRONOUS_COMMIT_OFF) {
        ForceSyncCommit();
    }
}

static void start_read_only_executor(void *query, int flags) {
    XactReadOnly = true;
    standard_ExecutorStart(query, flags);
}

static void process_read_only_utility(void *statement, const char *text, bool is_tree_read_only,
                                      int context, void *parameters, void *environment,
                                      void *receiver, void *completion) {
    XactReadOnly = true;
    standard_ProcessUtility(statement, text, is_tree_read_only, context, parameters, environment,
                            receiver, completion);
    /* The statement may have been SET TRANSACTION READ WRITE. */
    XactReadOnly = true;
}

void _PG_init(void) {
    const char *setting = GetConfigOption("pagefork.read_only", true, false);
    is_read_only = setting != NULL && strcmp(setting, "on") == 0;
    RegisterXactCallback(check_commit, NULL);
    if (is_read_only) {
        /* No other library is loaded yet, so there is no earlier hook to call. */
        ExecutorStart_hook = start_read_only_executor;
        ProcessUtility_hook = process_read_only_utility;
    }
}
