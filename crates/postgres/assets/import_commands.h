/*
 * The commands with which `pagefork import` ends a transaction of its script inside its own. They call
 * the steps of the server's CommitTransaction that affect only the session, in the same order.
 */
#pragma once
#include <string.h>

#include "server_api.h"

/* Without this library, the server refuses both. RESET takes no snapshot, like COMMIT. */
static const char END_TRANSACTION[] = "RESET pagefork_transaction";
/* The caller has established that only checks of keys can be pending. */
static const char END_TRANSACTION_WITHOUT_CHECKS[] = "RESET pagefork_transaction_without_checks";

/* The lock table grows into spare shared memory, which occupies no RAM until then. */
enum { SPARE_SHARED_MEMORY_BYTES = 32 << 20 };
/* utils/errcodes.h (SQLSTATE 25P01) */
enum { NO_ACTIVE_SQL_TRANSACTION = 2 + (5 << 6) + (('P' - '0') << 12) + (1 << 24) };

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
extern bool DefaultXactReadOnly;
extern void RequestAddinShmemSpace(size_t size_bytes), (*shmem_request_hook)(void);

static bool has_set_constraints;
/* Since the last END_TRANSACTION. A function's command may have created a deferred trigger. */
static bool has_run_nested_command;

static void end_script_transaction(bool must_fire_triggers) {
    /* The server's state for an open savepoint would not survive these calls. */
    if (GetCurrentTransactionNestLevel() != 1) {
        raise_error(NO_ACTIVE_SQL_TRANSACTION, "%s can only be used in transaction blocks", "SAVEPOINT");
    }
    for (bool has_closed_cursor = true; has_closed_cursor;) {
        if (must_fire_triggers || has_run_nested_command || has_set_constraints) {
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
}

/* Precedes every utility statement. Returns whether it was one of the two commands. */
static bool handle_import_command(void *statement, const char *text, int context) {
    bool is_top_level = context == PROCESS_UTILITY_TOPLEVEL;
    if (is_top_level && strcmp(text, END_TRANSACTION) == 0) {
        end_script_transaction(true);
        has_run_nested_command = false;
        return true;
    }
    if (is_top_level && strcmp(text, END_TRANSACTION_WITHOUT_CHECKS) == 0) {
        end_script_transaction(false);
        return true;
    }
    has_run_nested_command |= !is_top_level;
    has_set_constraints |= strcmp(GetCommandTagName(CreateCommandTag(statement)), "SET CONSTRAINTS") == 0;
    return false;
}

/* An import holds a lock on each relation that it creates. */
static void request_spare_shared_memory(void) {
    RequestAddinShmemSpace(SPARE_SHARED_MEMORY_BYTES);
}
