/*
 * A library that the postmaster preloads, so that autovacuum and parallel workers have it too. It
 * enforces rules that no ordinary setting can, because a session can change its settings:
 *
 * - A commit waits for its WAL flush, also with synchronous_commit=off, and for that of the sequence
 *   values that it has taken.
 * - A commit begins only after the node has confirmed the session's token.
 * - Only a superuser changes or locks the rows of a system catalog with a query.
 * - A session that starts with pagefork.read_only=on cannot write; see read_only_hooks.h.
 * - At the storage quota, only statements that free space can write; see storage_quota.h.
 * - A copied database or sequence recovers exactly; see copied_pages.h.
 * - The page file system learns of a schema change before its commit record is written.
 *
 * It also provides the commands of `pagefork import`; see import_commands.h.
 */
#include <pthread.h>
#include <string.h>
#include <sys/resource.h>

#include "copied_pages.h"
#include "import_commands.h"
#include "magic_block.h"
#include "message_boundaries.h"
#include "node_calls.h"
#include "read_only_hooks.h"
#include "server_api.h"
#include "storage_quota.h"

/* Any other definition changes an object that `count_object` ignores, even if it also affects temporary ones. */
static const char *const COUNTED_COMMANDS[] = {
    "* DOMAIN", "* FUNCTION", "* INDEX", "* PROCEDURE", "* ROUTINE", "* SEQUENCE", "* TABLE", "* TYPE",
    "* VIEW", "CLUSTER", "CREATE TABLE AS", "EXECUTE", "EXPLAIN", "SELECT INTO", NULL,
};

static bool is_read_only;
/* Of the relations, types and functions that statements have affected. */
static unsigned permanent_count, temporary_count;
/* The last one that was created. Its row is visible only after the statement. */
static struct ObjectAddress changed_object;
/* Of the current transaction. */
static enum { SCHEMA_UNCHANGED, SCHEMA_CHANGED, SCHEMA_CHANGE_REPORTED } schema_state;
static bool has_called_nextval, is_commit_authorized;
/* A statement may have changed a permanent table's rows, a large object or a sequence. */
static bool has_changed_data;
/* A top-level definition is running. With CONCURRENTLY, it commits several transactions. */
static bool is_definition_uncommitted;

static void report_schema_change(void) {
    call_node("report_schema_change");
    schema_state = SCHEMA_CHANGE_REPORTED;
}

static void begin_commit(void) {
    /* Row locks, ANALYZE and temporary tables also take a transaction ID, and leave nothing to undo. */
    bool has_changes = has_changed_data || schema_state != SCHEMA_UNCHANGED;
    if (call_node(has_changes ? "begin_commit" : "begin_empty_commit") != CALL_SUCCEEDED) {
        raise_error(INSUFFICIENT_PRIVILEGE, "cannot execute %s: the session or its token has ended",
                    "COMMIT");
    }
    is_commit_authorized = true;
}

static void flush_inserted_wal(void) {
    uint64_t position = GetXLogInsertRecPtr();
    /* After a record that fills its page, the position includes the next header, which is not WAL yet. */
    if (position % wal_segment_size == WAL_SEGMENT_HEADER_BYTES ||
        position % WAL_PAGE_BYTES == WAL_PAGE_HEADER_BYTES) {
        position -= position % WAL_PAGE_BYTES;
    }
    XLogFlush(position);
}

static void handle_transaction_event(int event, void *argument) {
    (void)argument;
    bool is_commit = event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE;
    /* Every change to a table or catalog needs a transaction ID. */
    if (is_commit && GetTopTransactionIdIfAny() != 0) {
        if (is_read_only) {
            refuse_write("a write");
        }
        if (synchronous_commit == SYNCHRONOUS_COMMIT_OFF || has_called_nextval) {
            ForceSyncCommit();
        }
        if (schema_state == SCHEMA_CHANGED || is_definition_uncommitted) {
            report_schema_change();
            is_definition_uncommitted = false;
        }
        /* An exiting backend only drops its temporary tables. */
        if (!proc_exit_inprogress) {
            begin_commit();
        }
    } else if (is_commit && has_called_nextval) {
        /* One WAL record covers 32 values, and the transaction that wrote it may never commit. */
        flush_inserted_wal();
    }
    if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT) {
        if (is_commit_authorized) {
            call_node("end_commit");
            is_commit_authorized = false;
        }
        end_database_copy(event == XACT_EVENT_COMMIT);
        reset_enum_changes();
    }
    if (event == XACT_EVENT_ABORT) {
        is_definition_uncommitted = false;
    }
    if (is_commit || event == XACT_EVENT_ABORT) {
        schema_state = SCHEMA_UNCHANGED;
        has_called_nextval = false;
        has_changed_data = false;
    }
}

/*
 * pg_write_all_data covers the system views, and an updatable view writes to its catalog with the
 * privileges of its owner, a superuser. `range_table` includes the relations under each view. The
 * script of a trusted extension runs as the superuser.
 */
static bool check_catalog_access(struct List *range_table, bool must_raise) {
    for (int index = 0; range_table != NULL && index < range_table->length; index++) {
        const struct RangeTblEntry *entry = range_table->elements[index];
        if (entry->kind == RTE_RELATION && entry->lock_mode > ACCESS_SHARE_LOCK &&
            IsCatalogRelationOid(entry->relation_id) && !superuser()) {
            if (must_raise) {
                raise_error(INSUFFICIENT_PRIVILEGE, "permission denied for table %s",
                            get_rel_name(entry->relation_id));
            }
            return false;
        }
    }
    return true;
}

static bool check_relations(struct List *range_table,
#if MAJOR_VERSION >= 16
                            struct List *permissions,
#endif
                            bool must_raise) {
#if MAJOR_VERSION >= 16
    const struct RTEPermissionInfo *entry;
#else
    const struct RangeTblEntry *entry;
    struct List *permissions = range_table;
#endif
    for (int index = 0; permissions != NULL && index < permissions->length; index++) {
        entry = permissions->elements[index];
        check_relation_quota(entry->relation_id, &entry->access);
        /* A row lock requires ACL_UPDATE too, but names no column. */
        has_changed_data |= ((entry->access.privileges & (ACL_INSERT | ACL_DELETE)) != 0 ||
                             entry->access.updated_columns != NULL) &&
                            !is_temporary_relation(entry->relation_id);
    }
    return check_catalog_access(range_table, must_raise);
}

/* Ignores an object whose row is not visible. */
static void count_object(struct ObjectAddress object) {
    uint32_t namespace_id = 0;
    if (object.class_id == PG_CLASS_ID) {
        namespace_id = get_rel_namespace(object.object_id);
    } else if (object.class_id == PG_PROC_ID) {
        namespace_id = get_func_namespace(object.object_id);
    } else if (object.class_id == PG_TYPE_ID && get_typtype(object.object_id) != '\0') {
        namespace_id = get_object_namespace(&object);
    }
    if (namespace_id != 0) {
        *(isAnyTempNamespace(namespace_id) ? &temporary_count : &permanent_count) += 1;
    }
}

static void record_object_change(int access, uint32_t class_id, uint32_t object_id,
                                 int column_number, void *argument) {
    (void)argument;
    if (access == OAT_FUNCTION_EXECUTE) {
        has_called_nextval |= object_id == NEXTVAL_ID;
        record_function_call(object_id);
        has_changed_data |= check_function_quota(object_id);
    } else if (access == OAT_TRUNCATE) {
        has_changed_data |= !is_temporary_relation(object_id);
    } else if (class_id == PG_DATABASE_ID && access == OAT_DROP) {
        /* The database becomes unusable before the commit. */
        report_schema_change();
    } else if (class_id == PG_DATABASE_ID && access == OAT_POST_CREATE) {
        created_database_id = object_id;
    } else if ((class_id == PG_CLASS_ID || class_id == PG_PROC_ID || class_id == PG_TYPE_ID) &&
               access <= OAT_POST_ALTER) {
        struct ObjectAddress object = {class_id, object_id, 0};
        if (access != OAT_POST_CREATE || column_number != 0) {
            count_object(object);
        } else {
            changed_object = object;
        }
        if (class_id == PG_TYPE_ID) {
            record_type_change(access, object_id);
        }
    }
}

/* A tenant's definition is a schema change, unless it affects counted objects and all of them are temporary. */
static void detect_schema_change(void *statement, const char *text, bool is_tree_read_only,
                                 int context, void *parameters, void *environment, void *receiver,
                                 void *completion) {
    if (handle_import_command(statement, text, context)) {
        return;
    }
    if (context != PROCESS_UTILITY_SUBCOMMAND) {
        check_command_quota(statement);
    }
    bool is_definition = context != PROCESS_UTILITY_SUBCOMMAND &&
                         GetCommandLogLevel(statement) == LOGSTMT_DDL && !superuser();
    if (is_definition) {
        /* It may belong to an enclosing definition. */
        count_object(changed_object);
        changed_object.class_id = 0;
    }
    unsigned previous_permanent_count = permanent_count, previous_temporary_count = temporary_count;
    const char *command = GetCommandTagName(CreateCommandTag(statement));
    struct CopyState copy_state = begin_page_copies(command);
    /* Inside a transaction block it commits nothing, and its failure may abort only a savepoint. */
    bool may_commit = is_definition && context == PROCESS_UTILITY_TOPLEVEL && !IsTransactionBlock();
    is_definition_uncommitted |= may_commit;
    run_utility(statement, text, is_tree_read_only, context, parameters, environment, receiver,
                completion);
    finish_page_copies(copy_state);
    if (may_commit) {
        /* Only the statement's first commit is reported, so that its previous_lsn undoes all of it. */
        is_definition = is_definition_uncommitted;
        is_definition_uncommitted = false;
    }
    if (is_definition && schema_state == SCHEMA_UNCHANGED) {
        CommandCounterIncrement();
        count_object(changed_object);
        changed_object.class_id = 0;
        if (permanent_count != previous_permanent_count ||
            temporary_count == previous_temporary_count ||
            !matches_any_pattern(command, COUNTED_COMMANDS)) {
            schema_state = SCHEMA_CHANGED;
        }
        /* They say nothing about an enclosing definition. */
        temporary_count = previous_temporary_count;
    }
}

/* Runs before each assignment to `is_read_only`, starting with its default. */
static void select_hooks(bool becomes_read_only, void *extra) {
    (void)extra;
    /* pg_read_all_data omits large objects. A reader's hooks refuse the functions that write them. */
    if (becomes_read_only || is_read_only) {
        lo_compat_privileges = becomes_read_only;
    }
    if (becomes_read_only) {
        install_read_only_hooks();
        return;
    }
    if (is_read_only) {
        /* A startup packet can have several values. */
        SetTempNamespaceState(0, 0);
    }
    post_parse_analyze_hook = NULL;
    ExecutorStart_hook = NULL;
    ProcessUtility_hook = detect_schema_change;
    object_access_hook = record_object_change;
}

/* Runs in each new process. Recovery needs twice the memory for a WAL record that its writer did. */
static void raise_recovery_memory_limit(void) {
    struct rlimit limit;
    if (RecoveryInProgress() && getrlimit(RLIMIT_DATA, &limit) == 0) {
        limit.rlim_cur = limit.rlim_max;
        setrlimit(RLIMIT_DATA, &limit);
    }
}

/* No other library has set a hook yet, so there is no earlier one to call. */
void _PG_init(void) {
    pthread_atfork(NULL, NULL, raise_recovery_memory_limit);
    RegisterXactCallback(handle_transaction_event, NULL);
    ExecutorCheckPerms_hook = check_relations;
    ExecutorRun_hook = run_executor;
    ExecutorFinish_hook = finish_executor;
    shmem_request_hook = request_spare_shared_memory;
    install_message_hook();
    /* Only the startup packet can set it, and a parallel worker inherits it. */
    DefineCustomBoolVariable("pagefork.read_only", "Whether the session has a read token.", NULL,
                             &is_read_only, false, PGC_BACKEND, 0, NULL, select_hooks, NULL);
}
