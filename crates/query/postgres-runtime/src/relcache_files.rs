//! Gives a new backend the descriptors of the system catalogs, which it would otherwise rebuild after each start.
//!
//! The server caches them in two files named `pg_internal.init`. The node publishes those that its own `initdb` has
//! written. Only their rows of `pg_class` can differ from a tenant's, because no tenant can alter a system catalog.
//! So each login replaces these rows, and no branch stores anything. See journal/decisions/postgres-relcache-files.md.
//!
//! Invariant: the backend accepts no invalidation between its snapshot and the server's use of the result, so it
//! receives one for every later change.

use std::{ffi::CStr, fs, mem, ptr};

use libc::{FILE, fmemopen, fwrite, rewind};
use pagefork_instance_memory::RELCACHE_DIRECTORY;

use crate::{
    bindings::*,
    server::{NO_BACKEND_NUMBER, get_buffer_page, get_fixed_columns},
};

/// A database has about 100 local catalogs and indexes.
const MAX_RELATION_COUNT: usize = 256;
/// `initdb` fills 14 pages of `pg_class`. A catalog's row leaves them only if a rewrite of that catalog finds no space.
const MAX_SCANNED_PAGE_COUNT: BlockNumber = 32;
/// `CLASS_TUPLE_SIZE`
const CLASS_ROW_BYTES: usize = size_of::<FormData_pg_class>();
/// After its options, an index has its row of `pg_index`, five arrays, and then the options of each column.
const INDEX_ITEM_COUNT: usize = 6;

/// The rows of `pg_class` in a file. They are not aligned.
type ClassRows<'a> = &'a mut [*mut FormData_pg_class];

/// Returns a stream with the content for `path`, or `None` if the server must use the branch's own file or rebuild it.
pub unsafe fn open_relcache_file(path: &[u8]) -> Option<*mut FILE> {
    let is_shared = path.strip_suffix(b"/pg_internal.init")? == b"global";
    // An error of the server would skip a destructor.
    let content = Box::leak(read_template(if is_shared { "shared" } else { "local" })?);
    let mut rows = [ptr::null_mut(); MAX_RELATION_COUNT];
    let is_current = match find_class_rows(content, &mut rows) {
        Some(rows) if is_shared => mark_as_incomplete(rows),
        Some(rows) => copy_current_rows(rows),
        None => false,
    };
    let stream = if is_current { create_stream(content) } else { None };
    drop(Box::from_raw(content));
    stream
}

/// A file's name has the minor version, because its format is that of the server's memory.
unsafe fn read_template(scope: &str) -> Option<Box<[u8]>> {
    let version = CStr::from_ptr(GetConfigOption(c"server_version_num".as_ptr(), false, false));
    let path = format!("{RELCACHE_DIRECTORY}/{}.{scope}", version.to_string_lossy());
    fs::read(path).map(Vec::into).ok()
}

/// Follows `write_relcache_init_file`: a magic number, and then items that each begin with their length.
unsafe fn find_class_rows<'a>(content: &mut [u8], rows: ClassRows<'a>) -> Option<ClassRows<'a>> {
    let (mut input, mut row_count) = (content.get_mut(size_of::<i32>()..)?, 0);
    while !input.is_empty() {
        let _descriptor = take_item(&mut input)?;
        let item = take_item(&mut input).filter(|it| it.len() == CLASS_ROW_BYTES)?;
        let address = item.as_mut_ptr().cast::<FormData_pg_class>();
        *rows.get_mut(row_count)? = address;
        row_count += 1;
        let row = address.read_unaligned();
        let mut item_count = row.relnatts as usize + 1;
        if row.relkind as u8 == RELKIND_INDEX {
            item_count += INDEX_ITEM_COUNT + row.relnatts as usize;
        }
        (0..item_count).try_for_each(|_| take_item(&mut input).map(drop))?;
    }
    Some(&mut rows[..row_count])
}

fn take_item<'a>(input: &mut &'a mut [u8]) -> Option<&'a mut [u8]> {
    let (length, rest) = mem::take(input).split_first_chunk_mut()?;
    let item;
    (item, *input) = rest.split_at_mut_checked(usize::from_ne_bytes(*length))?;
    Some(item)
}

/// The backend has no database yet. Once it has, `RelationCacheInitializePhase3` reads the row of each relation without
/// an owner. That suffices for a shared catalog, whose file number is not in its row.
unsafe fn mark_as_incomplete(rows: ClassRows) -> bool {
    rows.iter().for_each(|&row| (&raw mut (*row).relowner).write_unaligned(0));
    true
}

/// Returns whether it has found every row. No relation is open yet, so it reads the pages as `CREATE DATABASE` does.
unsafe fn copy_current_rows(rows: ClassRows) -> bool {
    // The lock makes the relation map current.
    LockRelationOid(RelationRelationId, AccessShareLock as _);
    let file = locate_class_file();
    let page_count = smgrnblocks(smgropen(file, NO_BACKEND_NUMBER), MAIN_FORKNUM);
    let snapshot = RegisterSnapshot(GetCatalogSnapshot(RelationRelationId));
    let get_id = |row: &*mut FormData_pg_class| (&raw const (**row).oid).read_unaligned();
    rows.sort_unstable_by_key(get_id);
    let mut missing_count = rows.len();
    for page_number in 0..page_count.min(MAX_SCANNED_PAGE_COUNT) {
        if missing_count == 0 {
            break;
        }
        visit_visible_rows(file, page_number, snapshot, |current_row| {
            if let Ok(index) = rows.binary_search_by_key(&current_row.oid, get_id)
                && rows[index].read_unaligned().relnatts == current_row.relnatts
            {
                rows[index].write_unaligned(*current_row);
                missing_count -= 1;
            }
        });
    }
    UnregisterSnapshot(snapshot);
    UnlockRelationOid(RelationRelationId, AccessShareLock as _);
    missing_count == 0
}

unsafe fn locate_class_file() -> RelFileLocator {
    cfg_select! {
        feature = "postgres15" => RelFileLocator {
            spcNode: MyDatabaseTableSpace,
            dbNode: MyDatabaseId,
            relNode: RelationMapOidToFilenode(RelationRelationId, false),
        },
        _ => RelFileLocator {
            spcOid: MyDatabaseTableSpace,
            dbOid: MyDatabaseId,
            relNumber: RelationMapOidToFilenumber(RelationRelationId, false),
        },
    }
}

unsafe fn visit_visible_rows(
    file: RelFileLocator,
    page_number: BlockNumber,
    snapshot: Snapshot,
    mut visit_row: impl FnMut(&FormData_pg_class),
) {
    let buffer = ReadBufferWithoutRelcache(
        file,
        MAIN_FORKNUM,
        page_number,
        RBM_NORMAL,
        ptr::null_mut(),
        true,
    );
    LockBuffer(buffer, BUFFER_LOCK_SHARE as _);
    let page = get_buffer_page(buffer);
    let header = &*page.cast::<PageHeaderData>();
    // A new page has only zeros.
    let item_bytes = usize::from(header.pd_lower).saturating_sub(size_of::<PageHeaderData>());
    let items = header.pd_linp.as_slice(item_bytes / size_of::<ItemIdData>());
    for (item, item_number) in items.iter().zip(1..).filter(|(it, _)| it.lp_flags() == LP_NORMAL) {
        let ip_blkid = BlockIdData { bi_hi: 0, bi_lo: page_number as u16 };
        let mut tuple = HeapTupleData {
            t_len: item.lp_len(),
            t_self: ItemPointerData { ip_blkid, ip_posid: item_number },
            t_tableOid: RelationRelationId,
            t_data: page.add(item.lp_off() as usize).cast(),
        };
        if HeapTupleSatisfiesVisibility(&mut tuple, snapshot, buffer) {
            visit_row(get_fixed_columns(&tuple));
        }
    }
    UnlockReleaseBuffer(buffer);
}

/// The stream has its own copy of `content`.
unsafe fn create_stream(content: &[u8]) -> Option<*mut FILE> {
    // `fmemopen` appends a zero byte.
    let stream = fmemopen(ptr::null_mut(), content.len() + 1, c"w+".as_ptr()).as_mut()?;
    fwrite(content.as_ptr().cast(), 1, content.len(), stream);
    rewind(stream);
    Some(stream)
}
