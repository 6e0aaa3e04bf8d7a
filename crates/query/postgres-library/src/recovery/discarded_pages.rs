//! Recovers from a checkpoint that an earlier release took with `full_page_writes = off`.
//!
//! Without an image, a record applies to the persisted page. If later WAL drops or truncates that page, the
//! persisted one can be outdated, missing or reused, and the replay crashes. So the WAL is read in advance,
//! and such a page is not replayed up to the record that discards it.
//!
//! Invariant: no change is omitted from a page that can be read after the recovery.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io, mem,
};

use super::{get_resource_manager, wal_reader::visit_records};
use crate::{
    bindings::*,
    global::Global,
    server::{IO_ERROR, edit_buffer, raise_error},
};

type RedoFunction = Option<unsafe extern "C" fn(*mut XLogReaderState)>;
/// A database ID, which is 0 for a shared catalog, and a file number. There are no other tablespaces.
type FileId = (Oid, Oid);

const NO_BUFFER: Buffer = 0;
/// Only a superuser could rewrite this catalog, and so change its file number.
const DATABASE_CATALOG_FILE: FileId = (0, DatabaseRelationId);

/// The position of the last record that discards all pages of each file and database.
struct Discards {
    file_positions: BTreeMap<FileId, XLogRecPtr>,
    database_positions: BTreeMap<Oid, XLogRecPtr>,
    /// The remaining page count of each partial truncation, by its file and position.
    truncations: BTreeMap<(FileId, XLogRecPtr), BlockNumber>,
    /// The replay of `STRATEGY file_copy` reads these databases, so their pages outlast a later discard.
    template_ids: BTreeSet<Oid>,
}

static DISCARDS: Global<Discards> = Global::new(Discards {
    file_positions: BTreeMap::new(),
    database_positions: BTreeMap::new(),
    truncations: BTreeMap::new(),
    template_ids: BTreeSet::new(),
});
static ORIGINAL_REDO_FUNCTIONS: [Global<RedoFunction>; RM_NEXT_ID as usize] =
    [const { Global::new(None) }; _];

/// Precedes the replay of the first record.
pub unsafe fn prepare_replay() {
    let Some(checkpoint) = read_checkpoint() else {
        raise_error(IO_ERROR, "cannot read global/pg_control")
    };
    // A tenant's first checkpoint is that of `initdb`, which has the default setting. A start with
    // another setting writes no record of it.
    if checkpoint.fullPageWrites && checkpoint.nextOid >= FirstNormalObjectId {
        return;
    }
    visit_records(checkpoint.redo, |record| (*DISCARDS.as_ptr()).add_record(record));
    for (manager_id, original) in (0..).zip(&ORIGINAL_REDO_FUNCTIONS) {
        original.set((*get_resource_manager(manager_id)).rm_redo.replace(replay_record));
    }
}

unsafe fn read_checkpoint() -> Option<CheckPoint> {
    let bytes = fs::read("global/pg_control").ok()?;
    let control = bytes.get(..size_of::<ControlFileData>())?.as_ptr().cast::<ControlFileData>();
    Some(control.read_unaligned().checkPointCopy)
}

unsafe extern "C" fn replay_record(reader: *mut XLogReaderState) {
    let (record, discards) = ((*reader).record, &*DISCARDS.as_ptr());
    let (position, header) = ((*record).lsn, (*record).header);
    let is_discarded = |block| {
        let file_id = get_block_file_id(block);
        discards.is_discarded_after(file_id, position)
            || is_for_removed_brin_index(&header, file_id)
    };
    if iterate_blocks(record).next().is_some() && iterate_blocks(record).all(is_discarded) {
        return;
    }
    for block in iterate_blocks(record).filter(|block| discards.is_truncated_after(block, position))
    {
        zero_page(block);
    }
    let original = ORIGINAL_REDO_FUNCTIONS[usize::from(header.xl_rmid)].get();
    original.expect("a built-in resource manager has a redo function")(reader);
}

/// The server takes a page of zeros for a truncated one, and replays only the record's other pages.
unsafe fn zero_page(block: &DecodedBkpBlock) {
    let file = *get_block_file(block);
    let buffer =
        XLogReadBufferExtended(file, MAIN_FORKNUM, block.blkno, RBM_NORMAL_NO_LOG, NO_BUFFER);
    if buffer != NO_BUFFER {
        edit_buffer(buffer, |page| page.write_bytes(0, BLCKSZ as usize));
    }
}

/// A rollback empties its new files before its record is flushed, and only the replay of BRIN requires its
/// pages to exist. An index that has not been dropped has at least its metapage.
fn is_for_removed_brin_index(header: &XLogRecord, (database_id, file_number): FileId) -> bool {
    RmgrIds::from(header.xl_rmid) == RM_BRIN_ID
        && u32::from(header.xl_info) & XLOG_BRIN_OPMASK != XLOG_BRIN_CREATE_INDEX
        && match fs::metadata(format!("base/{database_id}/{file_number}")) {
            Ok(metadata) => metadata.len() == 0,
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
}

impl Discards {
    fn is_discarded_after(&self, file_id: FileId, position: XLogRecPtr) -> bool {
        let positions =
            [self.file_positions.get(&file_id), self.database_positions.get(&file_id.0)];
        positions.into_iter().flatten().any(|&discard_position| discard_position > position)
    }

    fn is_truncated_after(&self, block: &DecodedBkpBlock, position: XLogRecPtr) -> bool {
        let file_id = get_block_file_id(block);
        let mut truncations =
            self.truncations.range((file_id, position)..=(file_id, XLogRecPtr::MAX));
        block.forknum == MAIN_FORKNUM
            && truncations.any(|(_, &page_count)| block.blkno >= page_count)
    }

    unsafe fn add_record(&mut self, record: *const DecodedXLogRecord) {
        let (position, data, header) = ((*record).lsn, (*record).main_data, (*record).header);
        let info = u32::from(header.xl_info) & XLR_RMGR_INFO_MASK;
        match (RmgrIds::from(header.xl_rmid), info) {
            (RM_XACT_ID, _) => {
                let (files, file_count) = parse_dropped_files(&*record);
                for index in 0..file_count {
                    self.add_file(get_file_id(&*files.add(index)), position);
                }
            }
            (RM_SMGR_ID, XLOG_SMGR_TRUNCATE) => self.add_truncation(&*record),
            (RM_DBASE_ID, XLOG_DBASE_CREATE_FILE_COPY) => {
                self.template_ids.insert((*data.cast::<xl_dbase_create_file_copy_rec>()).src_db_id);
            }
            (RM_DBASE_ID, XLOG_DBASE_DROP) => {
                self.add_database((*data.cast::<xl_dbase_drop_rec>()).db_id, position);
            }
            (RM_HEAP_ID, _) if info & XLOG_HEAP_OPMASK == XLOG_HEAP_INPLACE => {
                for database_id in
                    iterate_blocks(record).filter_map(|it| parse_invalid_database(it))
                {
                    self.add_database(database_id, position);
                }
            }
            _ => {}
        }
    }

    unsafe fn add_truncation(&mut self, record: &DecodedXLogRecord) {
        let truncation = &*record.main_data.cast::<xl_smgr_truncate>();
        let file_id = get_file_id(cfg_select! {
            feature = "postgres15" => &truncation.rnode,
            _ => &truncation.rlocator,
        });
        if truncation.flags as u32 & SMGR_TRUNCATE_HEAP == 0 {
            return;
        }
        if truncation.blkno == 0 {
            self.add_file(file_id, record.lsn);
        } else if !self.template_ids.contains(&file_id.0) {
            self.truncations.insert((file_id, record.lsn), truncation.blkno);
        }
    }

    fn add_file(&mut self, file_id: FileId, position: XLogRecPtr) {
        if !self.template_ids.contains(&file_id.0) {
            self.file_positions.insert(file_id, position);
        }
    }

    fn add_database(&mut self, database_id: Oid, position: XLogRecPtr) {
        if !self.template_ids.contains(&database_id) {
            self.database_positions.insert(database_id, position);
        }
    }
}

/// Returns the address and the number of the files that a commit or a rollback drops.
unsafe fn parse_dropped_files(record: &DecodedXLogRecord) -> (*mut RelFileLocator, usize) {
    macro_rules! parse_record {
        ($function:ident, $output_type:ty) => {{
            let mut output: $output_type = mem::zeroed();
            $function(record.header.xl_info, record.main_data.cast(), &mut output);
            cfg_select! {
                feature = "postgres15" => (output.xnodes, output.nrels as usize),
                _ => (output.xlocators, output.nrels as usize),
            }
        }};
    }
    match u32::from(record.header.xl_info) & XLOG_XACT_OPMASK {
        XLOG_XACT_COMMIT | XLOG_XACT_COMMIT_PREPARED => {
            parse_record!(ParseCommitRecord, xl_xact_parsed_commit)
        }
        XLOG_XACT_ABORT | XLOG_XACT_ABORT_PREPARED => {
            parse_record!(ParseAbortRecord, xl_xact_parsed_abort)
        }
        _ => Default::default(),
    }
}

/// `DROP DATABASE` marks its row as invalid before it discards the buffers, and logs the removal of the
/// files only after a checkpoint. An invalid database can never be opened or copied again.
unsafe fn parse_invalid_database(block: &DecodedBkpBlock) -> Option<Oid> {
    let row = block.data.cast::<FormData_pg_database>();
    (get_block_file_id(block) == DATABASE_CATALOG_FILE
        && usize::from(block.data_len) >= size_of::<FormData_pg_database>()
        && (*row).datconnlimit == DATCONNLIMIT_INVALID_DB)
        .then(|| (*row).oid)
}

unsafe fn iterate_blocks<'a>(
    record: *const DecodedXLogRecord,
) -> impl Iterator<Item = &'a DecodedBkpBlock> {
    let blocks = (&raw const (*record).blocks).cast::<DecodedBkpBlock>();
    let block_ids = 0..=(*record).max_block_id;
    block_ids.map(move |block_id| &*blocks.add(block_id as usize)).filter(|block| block.in_use)
}

fn get_block_file(block: &DecodedBkpBlock) -> &RelFileLocator {
    cfg_select! {
        feature = "postgres15" => &block.rnode,
        _ => &block.rlocator,
    }
}

fn get_block_file_id(block: &DecodedBkpBlock) -> FileId {
    get_file_id(get_block_file(block))
}

fn get_file_id(file: &RelFileLocator) -> FileId {
    cfg_select! {
        feature = "postgres15" => (file.dbNode, file.relNode),
        _ => (file.dbOid, file.relNumber),
    }
}
