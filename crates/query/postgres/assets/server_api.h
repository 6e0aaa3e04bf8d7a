/* The server's types and symbols that session_hooks.c uses. A struct omits the fields after the last one used. */
#pragma once
#include <setjmp.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* utils/elog.h and utils/errcodes.h (SQLSTATEs 25006, 42501 and 53100) */
enum { ERROR = 21 };
enum {
    READ_ONLY_SQL_TRANSACTION = 2 + (5 << 6) + (6 << 24),
    INSUFFICIENT_PRIVILEGE = 4 + (2 << 6) + (5 << 12) + (1 << 24),
    DISK_FULL = 5 + (3 << 6) + (1 << 12),
};
/* access/xact.h */
enum { XACT_EVENT_COMMIT = 0, XACT_EVENT_ABORT = 2, XACT_EVENT_PRE_COMMIT = 5, XACT_EVENT_PRE_PREPARE = 7 };
enum { SYNCHRONOUS_COMMIT_OFF = 0 };
/* pg_config.h and access/xlog_internal.h */
enum { WAL_PAGE_BYTES = 8192, WAL_PAGE_HEADER_BYTES = 24, WAL_SEGMENT_HEADER_BYTES = 40 };
/* catalog/objectaccess.h, tcop/tcopprot.h and tcop/utility.h */
enum { OAT_POST_CREATE = 0, OAT_DROP = 1, OAT_POST_ALTER = 2, OAT_FUNCTION_EXECUTE = 4, OAT_TRUNCATE = 5 };
enum { LOGSTMT_DDL = 1, PROCESS_UTILITY_TOPLEVEL = 0, PROCESS_UTILITY_SUBCOMMAND = 3 };
/* catalog/pg_class.h, catalog/pg_database.h, catalog/pg_proc.h, catalog/pg_type.h, utils/fmgroids.h and access/transam.h */
enum { PG_CLASS_ID = 1259, PG_DATABASE_ID = 1262, PG_PROC_ID = 1255, PG_TYPE_ID = 1247, NEXTVAL_ID = 1574 };
enum { FIRST_GENERATED_ID = 10000, FIRST_NORMAL_ID = 16384 };
/* catalog/pg_proc.h, nodes/parsenodes.h and storage/lockdefs.h */
enum { PROVOLATILE_VOLATILE = 'v', RTE_RELATION = 0, ACCESS_SHARE_LOCK = 1, ROW_EXCLUSIVE_LOCK = 3 };
enum { ACL_INSERT = 1, ACL_UPDATE = 4, ACL_DELETE = 8 };
/* utils/guc.h and libpq/pqcomm.c */
enum { PGC_BACKEND = 4, MESSAGE_HEADER_BYTES = 5, SEND_BUFFER_BYTES = 8192 };

/* libpq/libpq.h. It is copied, so it has all fields. */
struct PQcommMethods {
    void (*reset)(void);
    int (*flush)(void), (*flush_if_writable)(void);
    bool (*is_send_pending)(void);
    int (*put_message)(char type, const char *body, size_t body_bytes);
    void (*put_message_nonblocking)(char type, const char *body, size_t body_bytes);
};

/* catalog/objectaddress.h */
struct ObjectAddress {
    uint32_t class_id, object_id;
    int column_number;
};

/* nodes/pg_list.h */
struct List {
    int type, length, max_length;
    void **elements;
};

/* nodes/parsenodes.h */
struct Query {
    int type, command_type, source;
    uint64_t query_id;
    bool can_set_tag;
    void *utility_statement;
};

struct LockStmt {
    int type;
    struct List *relations;
    int lock_mode;
};

/* The last fields of RTEPermissionInfo, or before version 16 of RangeTblEntry. */
struct RequiredAccess {
#if MAJOR_VERSION >= 16
    bool includes_children;
    uint64_t privileges;
#else
    bool is_lateral, includes_children, is_in_from_clause;
    uint32_t privileges;
#endif
    uint32_t user_id;
    void *selected_columns, *inserted_columns, *updated_columns;
};

struct RTEPermissionInfo {
    int type;
    uint32_t relation_id;
    struct RequiredAccess access;
};

struct RangeTblEntry {
    int type;
#if MAJOR_VERSION >= 17
    void *alias, *expanded_alias;
#endif
    int kind;
    uint32_t relation_id;
#if MAJOR_VERSION >= 17
    bool includes_children;
#endif
    char relation_kind;
    int lock_mode;
#if MAJOR_VERSION < 16
    /* From tablesample to eref. */
    uint64_t unused_words[21];
    struct RequiredAccess access;
#endif
};

typedef void AnalyzeQuery(void *parse_state, struct Query *query, void *jumble_state);
typedef void StartExecutor(void *query, int flags);
#if MAJOR_VERSION >= 18
typedef void RunExecutor(void *query, int direction, uint64_t row_count);
#else
typedef void RunExecutor(void *query, int direction, uint64_t row_count, bool runs_once);
#endif
typedef void FinishExecutor(void *query);
#if MAJOR_VERSION >= 16
typedef bool CheckPermissions(struct List *range_table, struct List *permissions, bool must_raise);
#else
typedef bool CheckPermissions(struct List *range_table, bool must_raise);
#endif
typedef void ProcessUtility(void *statement, const char *text, bool is_tree_read_only, int context,
                            void *parameters, void *environment, void *receiver, void *completion);
typedef void AccessObject(int access, uint32_t class_id, uint32_t object_id, int column_number,
                          void *argument);

extern bool errstart(int level, const char *domain);
extern int errcode(int sqlstate);
extern int errmsg_internal(const char *format, ...);
extern void errfinish(const char *file_name, int line_number, const char *function_name);
extern void pg_re_throw(void) __attribute__((noreturn));
extern sigjmp_buf *PG_exception_stack;
extern void *error_context_stack;
extern void DefineCustomBoolVariable(const char *name, const char *summary, const char *description,
                                     bool *value, bool default_value, int context, int flags,
                                     void *check_hook, void (*assign_hook)(bool value, void *extra),
                                     void *show_hook);
extern void RegisterXactCallback(void (*callback)(int event, void *argument), void *argument);
extern uint32_t GetTopTransactionIdIfAny(void);
extern void ForceSyncCommit(void);
extern int CreateCommandTag(void *statement);
extern const char *GetCommandTagName(int tag);
extern int GetCommandLogLevel(void *statement);
extern char *get_func_name(uint32_t function_id);
extern uint32_t get_rel_namespace(uint32_t relation_id);
extern uint32_t get_func_namespace(uint32_t function_id);
extern uint32_t get_object_namespace(const struct ObjectAddress *address);
extern char get_typtype(uint32_t type_id);
extern void CommandCounterIncrement(void);
extern bool isAnyTempNamespace(uint32_t namespace_id);
extern void pfree(void *pointer);
extern char func_volatile(uint32_t function_id);
extern char *get_rel_name(uint32_t relation_id);
extern bool IsCatalogRelationOid(uint32_t relation_id);
extern bool IsTransactionBlock(void);
extern bool RecoveryInProgress(void);
extern bool superuser(void);
extern void SetTempNamespaceState(uint32_t namespace_id, uint32_t toast_namespace_id);
extern int64_t GetCurrentStatementStartTimestamp(void), GetCurrentTimestamp(void);
extern uintptr_t pg_trigger_depth(void *unused_call_info);
extern uint64_t GetXLogInsertRecPtr(void);
extern void XLogFlush(uint64_t position);
extern AnalyzeQuery *post_parse_analyze_hook;
extern CheckPermissions *ExecutorCheckPerms_hook;
extern StartExecutor standard_ExecutorStart, *ExecutorStart_hook;
extern RunExecutor standard_ExecutorRun, *ExecutorRun_hook;
extern FinishExecutor standard_ExecutorFinish, *ExecutorFinish_hook;
extern ProcessUtility standard_ProcessUtility, *ProcessUtility_hook;
extern AccessObject *object_access_hook;
extern int synchronous_commit, wal_segment_size;
extern bool XactReadOnly, lo_compat_privileges, proc_exit_inprogress;
extern const struct PQcommMethods *PqCommMethods;
#if MAJOR_VERSION < 17
#define MyProcNumber MyBackendId
#endif
extern int MyProcNumber;

/* `format` has one %s, for `name`. */
static void raise_error(int sqlstate, const char *format, const char *name) {
    if (errstart(ERROR, NULL)) {
        errcode(sqlstate);
        errmsg_internal(format, name);
        errfinish(__FILE__, __LINE__, __func__);
    }
}
