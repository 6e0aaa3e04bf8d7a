/*
 * Makes recovery exact after the statements that copy pages. Every fork is a recovery.
 *
 * A sequence's log_cnt counts the values that its last WAL record covers in advance. A copy keeps that
 * count, although its own record covers none, so nextval() would return them without writing WAL.
 */
#pragma once
#include <string.h>

#include "node_calls.h"
#include "read_only_hooks.h"
#include "server_api.h"

/* access/xlog.h, catalog/pg_class.h, storage/bufmgr.h and utils/errcodes.h (SQLSTATE 58030) */
enum { CHECKPOINT_IMMEDIATE = 4, CHECKPOINT_FORCE = 8, CHECKPOINT_WAIT = 32 };
enum { RELKIND_SEQUENCE = 'S', BUFFER_LOCK_EXCLUSIVE = 2, IO_ERROR = 5 + (8 << 6) + (3 << 18) };
/* The stored formats of storage/bufpage.h, access/htup_details.h and commands/sequence.h */
enum { BLOCK_BYTES = 8192, PAGE_UPPER_OFFSET = 14, TUPLE_HEADER_SIZE_OFFSET = 22, LOG_COUNT_OFFSET = 8 };
/* access/rmgrlist.h, access/xlogrecord.h, commands/dbcommands_xlog.h, catalog/pg_tablespace.h and storage/procsignal.h */
enum { RM_DBASE_ID = 4, XLR_SPECIAL_REL_UPDATE = 1, XLOG_DBASE_DROP = 0x20, DEFAULT_TABLESPACE_ID = 1663 };
enum { PROCSIGNAL_BARRIER_SMGRRELEASE = 0 };

struct DatabaseDropRecord {
    uint32_t database_id, tablespace_count, tablespace_id;
};

struct RelFileLocator {
    uint32_t tablespace_id, database_id, file_number;
};

#if MAJOR_VERSION < 16
#define RelidByRelfilenumber RelidByRelfilenode
#endif
extern uint32_t RelidByRelfilenumber(uint32_t tablespace_id, uint32_t file_number);
extern int smgrGetPendingDeletes(bool is_for_commit, struct RelFileLocator **files);
extern char get_rel_relkind(uint32_t relation_id);
extern void *relation_open(uint32_t relation_id, int lock_mode);
extern void relation_close(void *relation, int lock_mode);
extern int ReadBuffer(void *relation, uint32_t block_number);
extern void LockBuffer(int buffer, int mode), MarkBufferDirty(int buffer), UnlockReleaseBuffer(int buffer);
extern uint64_t GetRedoRecPtr(void);
extern void RequestCheckpoint(int flags);
extern void DropDatabaseBuffers(uint32_t database_id), ForgetDatabaseSyncRequests(uint32_t database_id);
extern uint64_t EmitProcSignalBarrier(int type);
extern char *GetDatabasePath(uint32_t database_id, uint32_t tablespace_id);
extern bool rmtree(const char *path, bool must_remove_root);
extern void XLogBeginInsert(void), XLogRegisterData(const void *data, uint32_t size_bytes);
extern uint64_t XLogInsert(uint8_t resource_manager_id, uint8_t info);
extern char *BufferBlocks;
extern volatile uint32_t InterruptHoldoffCount;

static const char *const SEQUENCE_COPYING_COMMANDS[] = {"ALTER SEQUENCE", "ALTER TABLE", NULL};

/* The last database that CREATE DATABASE has inserted, and the one whose copy is complete but uncommitted. */
static uint32_t created_database_id, uncommitted_database_id;

/* The state before a statement. */
struct CopyState {
    bool is_database_copy, may_copy_sequences;
    uint64_t redo_position;
    int file_count;
};

/* The files that the current subtransaction has created, newest first, without temporary ones. */
static int list_created_files(struct RelFileLocator **files) {
    return smgrGetPendingDeletes(false, files);
}

/* This needs no WAL: a recovery ends with a checkpoint, after which nextval() ignores log_cnt. */
static void reset_log_count(uint32_t sequence_id) {
    void *relation = relation_open(sequence_id, ACCESS_SHARE_LOCK);
    int buffer = ReadBuffer(relation, 0);
    LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
    char *page = BufferBlocks + (size_t)(buffer - 1) * BLOCK_BYTES;
    uint16_t tuple_offset;
    memcpy(&tuple_offset, page + PAGE_UPPER_OFFSET, sizeof tuple_offset);
    char *tuple = page + tuple_offset;
    memset(tuple + tuple[TUPLE_HEADER_SIZE_OFFSET] + LOG_COUNT_OFFSET, 0, sizeof(int64_t));
    MarkBufferDirty(buffer);
    UnlockReleaseBuffer(buffer);
    relation_close(relation, ACCESS_SHARE_LOCK);
}

/* The server removes the copy only if it aborts within createdb(). This repeats the steps of its callback. */
static void end_database_copy(bool is_committed) {
    struct DatabaseDropRecord record = {uncommitted_database_id, 1, DEFAULT_TABLESPACE_ID};
    uncommitted_database_id = 0;
    if (record.database_id != 0 && !is_committed) {
        DropDatabaseBuffers(record.database_id);
        ForgetDatabaseSyncRequests(record.database_id);
        EmitProcSignalBarrier(PROCSIGNAL_BARRIER_SMGRRELEASE);
        rmtree(GetDatabasePath(record.database_id, record.tablespace_id), true);
        XLogBeginInsert();
        XLogRegisterData(&record, sizeof record);
        XLogFlush(XLogInsert(RM_DBASE_ID, XLOG_DBASE_DROP | XLR_SPECIAL_REL_UPDATE));
    }
}

static void finish_database_copy(uint64_t previous_redo_position) {
    uncommitted_database_id = created_database_id;
    InterruptHoldoffCount++;
    /*
     * STRATEGY file_copy takes checkpoints, because its replay would copy the template's later changes.
     * They prevent that replay only once they are persisted.
     */
    if (GetRedoRecPtr() != previous_redo_position && call_node("persist_data") != CALL_SUCCEEDED) {
        raise_error(IO_ERROR, "cannot execute %s: its checkpoint was not persisted", "CREATE DATABASE");
    }
    /* The new database's sequences cannot be opened from this one. */
    RequestCheckpoint(CHECKPOINT_IMMEDIATE | CHECKPOINT_FORCE | CHECKPOINT_WAIT);
    InterruptHoldoffCount--;
}

static struct CopyState begin_page_copies(const char *command) {
    struct CopyState state = {
        .is_database_copy = strcmp(command, "CREATE DATABASE") == 0,
        .may_copy_sequences = matches_any_pattern(command, SEQUENCE_COPYING_COMMANDS),
    };
    struct RelFileLocator *files;
    if (state.is_database_copy) {
        state.redo_position = GetRedoRecPtr();
    } else if (state.may_copy_sequences && (state.file_count = list_created_files(&files)) > 0) {
        pfree(files);
    }
    return state;
}

static void finish_page_copies(struct CopyState state) {
    struct RelFileLocator *files;
    int file_count;
    if (state.is_database_copy) {
        finish_database_copy(state.redo_position);
    } else if (state.may_copy_sequences && (file_count = list_created_files(&files)) > 0) {
        for (int index = 0; index < file_count - state.file_count; index++) {
            uint32_t id = RelidByRelfilenumber(files[index].tablespace_id, files[index].file_number);
            if (get_rel_relkind(id) == RELKIND_SEQUENCE) {
                reset_log_count(id);
            }
        }
        pfree(files);
    }
}
