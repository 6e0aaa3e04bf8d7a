//! The state that a connection shares with the callbacks that SQLite invokes for it.

use std::{
    cell::{Cell, RefCell},
    ptr::NonNull,
    sync::Arc,
};

use pagefork_types::TenantId;
use rusqlite::ffi::sqlite3_file;

use crate::{
    SqlError,
    arena::Arena,
    authorizer_state::AuthorizerState,
    coroutine::{CallOwner, get_active_user_data},
    database_file::DatabaseFile,
    global_blocks::GlobalBlocks,
    memory::MemoryAccount,
    spill_file::ScratchSpace,
};

pub(crate) struct Context {
    pub tenant_id: TenantId,
    pub scratch_space: Arc<ScratchSpace>,
    /// Borrowed only during one VFS callback, or between SQLite calls.
    pub file: RefCell<DatabaseFile>,
    pub authorizer: AuthorizerState,
    pub memory: MemoryAccount,
    pub arena: Arena,
    /// The heap blocks that SQLite holds for the connection.
    pub block_count: Cell<usize>,
    /// Those of them that are outside the arena.
    pub global_blocks: GlobalBlocks,
    pub open_files: RefCell<Vec<*mut sqlite3_file>>,
    /// The first error of a callback since the statement began. SQLite sees only a result code, and
    /// ignores some of those.
    pub error: RefCell<Option<SqlError>>,
}

impl Context {
    pub fn record_error(&self, error: SqlError) {
        self.error.borrow_mut().get_or_insert(error);
    }

    /// Also releases the scan slot.
    pub fn release_lock(&self) {
        if let Some(transaction) = &mut self.file.borrow_mut().transaction {
            transaction.read_ahead.finish_statement();
            if let Some(access) = &mut transaction.write_access {
                access.lock = None;
            }
        }
    }
}

/// The address of a heap-allocated [`Context`], which its connection frees.
#[derive(Clone, Copy)]
pub(crate) struct ContextPointer(NonNull<Context>);

// SAFETY: every field of a context is `Send`, and only the owner of its connection accesses it.
unsafe impl Send for ContextPointer {}

impl ContextPointer {
    pub fn allocate(scratch_space: &Arc<ScratchSpace>, tenant_id: TenantId) -> Self {
        Self(NonNull::from(Box::leak(Box::new(Context {
            tenant_id,
            scratch_space: scratch_space.clone(),
            file: RefCell::default(),
            authorizer: AuthorizerState::default(),
            memory: scratch_space.memory_budget.create_account(tenant_id),
            arena: Arena::new(),
            block_count: Cell::new(0),
            global_blocks: GlobalBlocks::default(),
            open_files: RefCell::default(),
            error: RefCell::new(None),
        }))))
    }

    pub fn as_ptr(self) -> *mut Context {
        self.0.as_ptr()
    }
}

impl From<ContextPointer> for CallOwner {
    fn from(context: ContextPointer) -> Self {
        let context = context.as_ptr();
        // SAFETY: only `run_call` converts a pointer, and its contract requires a live context.
        let account = unsafe { &raw const (*context).memory };
        Self { account, user_data: context.cast() }
    }
}

/// Returns the context of the running call, and whether its stack is too deep to allocate.
pub(crate) fn get_active_context<'a>() -> Option<(&'a Context, bool)> {
    let (user_data, is_too_deep) = get_active_user_data()?;
    // SAFETY: every `CallOwner` is created from a context, which is live by the contract of `run_call`.
    Some((unsafe { &*user_data.cast::<Context>() }, is_too_deep))
}
