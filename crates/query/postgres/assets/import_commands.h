/*
 * The commands with which `pagefork import` ends a transaction of its script inside its own. They call
 * the steps of the server's CommitTransaction that affect only the session, in the same order.
 */
#pragma once
#include <string.h>

#include "server_api.h"

/* Without this library, the server refuses these. RESET takes no snapshot, like COMMIT. */
static const char END_TRANSACTION[] = "RESET pagefork_transaction";
/* The caller has established that only checks of keys can be pending. */
static const char END_TRANSACTION_WITHOUT_CHECKS[] = "RESET pagefork_transaction_without_checks";
/* These two switch the connection's encoding, but not the setting client_encoding, which belongs to the script. */
static const char USE_UTF8[] = "RESET pagefork_utf8";
static const char USE_SCRIPT_ENCODING[] = "RESET pagefork_encoding";
/* The server refuses READ WRITE after the real transaction's first query. */
static const char ENABLE_WRITES[] = "RESET pagefork_read_only";
/* Restores the access mode that the script's transaction has outside its own savepoints. */
static const char RESTORE_BLOCK_MODE[] = "RESET pagefork_block_mode";
static const char BEGIN_IMPORT[] = "RESET pagefork_import";
/* After BEGIN_IMPORT, a command with this prefix is parsed, but not executed. */
static const char SYNTAX_CHECK_PREFIX[] = "/* pagefork: check syntax */";

/* The lock table grows into spare shared memory, which occupies no RAM until then. */
enum { SPARE_SHARED_MEMORY_BYTES = 32 << 20 };
/* utils/errcodes.h (SQLSTATEs 0A000, 55006 and 25P01) and mb/pg_wchar.h */
enum { FEATURE_NOT_SUPPORTED = ('A' - '0') << 6, OBJECT_IN_USE = 5 + (5 << 6) + (6 << 24), PG_UTF8 = 6 };
enum { NO_ACTIVE_SQL_TRANSACTION = 2 + (5 << 6) + (('P' - '0') << 12) + (1 << 24) };

/* utils/fmgroids.h */
enum { PG_CLIENT_ENCODING_ID = 810 };

/* utils/elog.h */
struct ErrorData {
    int level;
    bool output_flags[4];
    const char *file_name;
    int line_number;
    const char *function_name, *domain, *context_domain;
    int code;
    char *message;
};

/* utils/portal.h */
extern struct PortalData {
    const char *name, *statement_name;
    void *memory_context, *resource_owner;
} *ActivePortal;

extern void AfterTriggerFireDeferred(void), AfterTriggerEndXact(bool is_commit), AfterTriggerBeginXact(void);
extern bool PreCommit_Portals(bool is_prepare);
extern void PreCommit_on_commit_actions(void), AtEOXact_LargeObject(bool is_commit);
extern void AtEOXact_GUC(bool is_commit, int nesting_level), AtStart_GUC(void);
extern int GetCurrentTransactionNestLevel(void);
extern void AtEOXact_Enum(void), ResetPlanCache(void);
extern int geterrcode(void);
extern uint32_t GetUserId(void), GetSessionUserId(void);
extern bool IsAbortedTransactionBlockState(void);
extern struct ErrorData *CopyErrorData(void);
extern void FreeErrorData(struct ErrorData *error);
extern int PrepareClientEncoding(int encoding), SetClientEncoding(int encoding);
extern int pg_valid_client_encoding(const char *name);
extern const char *GetConfigOption(const char *name, bool is_optional, bool is_restricted);
extern struct List *lappend_oid(struct List *list, uint32_t id);
extern bool list_member_oid(const struct List *list, uint32_t id), type_is_enum(uint32_t type_id);
extern void *CurrentMemoryContext, *TopTransactionContext;
extern bool DefaultXactReadOnly;
extern void RequestAddinShmemSpace(size_t size_bytes), (*shmem_request_hook)(void);

static bool has_set_constraints, has_run_command;
/* Since the last END_TRANSACTION. A function's command may have created a deferred trigger. */
static bool has_run_nested_command;
/* Earlier transactions of the script may have left checks of keys, and a command may have failed on them. */
static bool has_postponed_checks, has_failed_on_postponed_checks;
static bool is_import, is_block_read_only;
/* Since the last top-level utility statement, the session user has lacked a privilege of a superuser. */
static bool has_privilege_error;
/* USE_UTF8 is suspended from a call of pg_client_encoding() until the next top-level utility statement. */
static enum { UTF8_DISABLED, UTF8_ENABLED, UTF8_SUSPENDED } utf8_state;
static bool has_called_client_encoding;
/* Of the real transaction. */
static struct List *created_type_ids;
static bool has_altered_committed_enum;

static void record_type_change(int access, uint32_t type_id) {
    if (access == OAT_POST_CREATE) {
        void *outer_context = CurrentMemoryContext;
        CurrentMemoryContext = TopTransactionContext;
        created_type_ids = lappend_oid(created_type_ids, type_id);
        CurrentMemoryContext = outer_context;
    } else if (access == OAT_POST_ALTER && type_is_enum(type_id)) {
        has_altered_committed_enum |= !list_member_oid(created_type_ids, type_id);
    }
}

static void reset_enum_changes(void) {
    created_type_ids = NULL;
    has_altered_committed_enum = false;
}

/* Runs while an error propagates, before a function can handle it. */
static void record_import_error(void) {
    has_privilege_error |= is_import && geterrcode() == INSUFFICIENT_PRIVILEGE && GetUserId() == GetSessionUserId();
    if (has_postponed_checks && geterrcode() == OBJECT_IN_USE) {
        void *outer_context = CurrentMemoryContext;
        CurrentMemoryContext = TopTransactionContext;
        struct ErrorData *error = CopyErrorData();
        has_failed_on_postponed_checks |=
            error->message != NULL && strstr(error->message, "pending trigger events") != NULL;
        FreeErrorData(error);
        CurrentMemoryContext = outer_context;
    }
}

static void set_connection_encoding(int encoding) {
    if (PrepareClientEncoding(encoding) < 0 || SetClientEncoding(encoding) < 0) {
        raise_error(FEATURE_NOT_SUPPORTED, "the database's encoding has no conversion from %s", "UTF8");
    }
}

static void use_script_encoding(void) {
    set_connection_encoding(pg_valid_client_encoding(GetConfigOption("client_encoding", false, false)));
}

/* Makes pg_client_encoding() return the script's encoding. The statement's text is already converted. */
static void record_function_call(uint32_t function_id) {
    if (function_id == PG_CLIENT_ENCODING_ID) {
        has_called_client_encoding = true;
        if (utf8_state == UTF8_ENABLED) {
            use_script_encoding();
            utf8_state = UTF8_SUSPENDED;
        }
    }
}

static void end_script_transaction(bool must_fire_triggers) {
    if (has_failed_on_postponed_checks) {
        raise_error(OBJECT_IN_USE,
                    "a function's command failed on the pending checks of deferred keys of a preceding INSERT "
                    "or COPY; put %s before this statement",
                    "COMMIT");
    }
    /* The server's state for an open savepoint would not survive these calls. */
    if (GetCurrentTransactionNestLevel() != 1) {
        raise_error(NO_ACTIVE_SQL_TRANSACTION, "%s can only be used in transaction blocks", "SAVEPOINT");
    }
    for (bool has_closed_cursor = true; has_closed_cursor;) {
        has_postponed_checks = !must_fire_triggers && !has_run_nested_command && !has_set_constraints;
        if (!has_postponed_checks) {
            AfterTriggerFireDeferred();
        }
        /* The call detaches this command's resource owner, which a real commit would delete. */
        void *resource_owner = ActivePortal->resource_owner;
        has_closed_cursor = PreCommit_Portals(false);
        ActivePortal->resource_owner = resource_owner;
    }
    /* This is conditional because it leaks memory until the real transaction ends. */
    if (has_set_constraints) {
        AfterTriggerEndXact(true);
        AfterTriggerBeginXact();
        has_set_constraints = false;
    }
    PreCommit_on_commit_actions();
    AtEOXact_LargeObject(true);
    AtEOXact_GUC(true, 1);
    AtStart_GUC();
    XactReadOnly = DefaultXactReadOnly;
    /* This permits the use of new enum values. After a failed import, no index of a type that it has created remains. */
    if (!has_altered_committed_enum) {
        AtEOXact_Enum();
    }
    /* PL/pgSQL keeps the state of an expression, with its domain constraints, until the real transaction or the plan ends. */
    if (has_run_command) {
        ResetPlanCache();
        has_run_command = false;
    }
}

/* Precedes every other top-level utility statement, such as SAVEPOINT. Returns whether it must not run. */
static bool handle_session_command(const char *text) {
    /* The second level is the savepoint that stands for the script's transaction. */
    if (GetCurrentTransactionNestLevel() <= 2) {
        is_block_read_only = XactReadOnly;
    }
    if (utf8_state == UTF8_SUSPENDED) {
        set_connection_encoding(PG_UTF8);
        utf8_state = UTF8_ENABLED;
    }
    if (strcmp(text, BEGIN_IMPORT) == 0) {
        is_import = true;
    } else if (strcmp(text, USE_UTF8) == 0) {
        set_connection_encoding(PG_UTF8);
        utf8_state = UTF8_ENABLED;
        /* The server reports a call only when it initializes the expression, which PL/pgSQL caches. */
        if (has_called_client_encoding) {
            ResetPlanCache();
        }
    } else if (strcmp(text, USE_SCRIPT_ENCODING) == 0) {
        use_script_encoding();
        utf8_state = UTF8_DISABLED;
    } else if (strcmp(text, ENABLE_WRITES) == 0) {
        XactReadOnly = false;
    } else if (strcmp(text, RESTORE_BLOCK_MODE) == 0) {
        XactReadOnly = is_block_read_only;
    } else {
        return is_import && strncmp(text, SYNTAX_CHECK_PREFIX, strlen(SYNTAX_CHECK_PREFIX)) == 0;
    }
    return true;
}

/* Precedes every utility statement. Returns whether it was one of the import's commands. */
static bool handle_import_command(void *statement, const char *text, int context) {
    bool is_top_level = context == PROCESS_UTILITY_TOPLEVEL;
    if (is_top_level && has_privilege_error) {
        has_privilege_error = false;
        /* An error that has reached the client has aborted the transaction. */
        if (!IsAbortedTransactionBlockState()) {
            raise_error(FEATURE_NOT_SUPPORTED,
                        "an exception handler has caught insufficient_privilege, which a superuser would not "
                        "get; run that command as its own statement, or use %s",
                        "psql");
        }
    }
    if (is_top_level && strcmp(text, END_TRANSACTION) == 0) {
        end_script_transaction(true);
        has_run_nested_command = false;
        return true;
    }
    if (is_top_level && strcmp(text, END_TRANSACTION_WITHOUT_CHECKS) == 0) {
        end_script_transaction(false);
        return true;
    }
    if (is_top_level && handle_session_command(text)) {
        return true;
    }
    has_run_command = true;
    has_run_nested_command |= !is_top_level;
    has_set_constraints |= strcmp(GetCommandTagName(CreateCommandTag(statement)), "SET CONSTRAINTS") == 0;
    return false;
}

/* An import holds a lock on each relation that it creates. */
static void request_spare_shared_memory(void) {
    RequestAddinShmemSpace(SPARE_SHARED_MEMORY_BYTES);
}
