//! What the pooler keeps of a prepared statement, to prepare it on another backend.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hasher},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use pagefork_scheduler::limiter::Permit;
use pagefork_types::TenantId;
use parking_lot::Mutex;

use super::PoolMemory;
use crate::{
    message_types::PARSE,
    wire::{encode_message, split_string},
};

/// Covers a statement's name and its entry in its client's table, or a text's entry in the store.
pub const ENTRY_BYTES: usize = 192;
/// The fixed part of a column in a `RowDescription`, and its type, length and type modifier.
const COLUMN_BYTES: usize = 18;
const COLUMN_TYPE_RANGE: std::ops::Range<usize> = 6..16;

/// Charges the memory of one pool's statements. Clients share the text of their named ones.
pub struct StatementStore {
    memory: PoolMemory,
    tenant_id: TenantId,
    texts: Mutex<HashMap<Bytes, Weak<QueryText>>>,
}

pub struct QueryText {
    bytes: Bytes,
    _memory: Permit,
}

pub struct Definition {
    text: Arc<QueryText>,
    /// The body of the first `ParameterDescription`, which has the format of a `Parse` message's end.
    parameter_types: Box<[u8]>,
    /// See [`hash_columns`].
    pub column_hash: u64,
    _memory: Permit,
}

impl StatementStore {
    pub fn new(memory: PoolMemory, tenant_id: TenantId) -> Self {
        Self { memory, tenant_id, texts: Mutex::default() }
    }

    fn reserve_memory(&self, byte_count: usize, is_named: bool) -> Option<Permit> {
        self.memory.acquire_statement_bytes(self.tenant_id, byte_count, is_named)
    }

    /// Returns `None` if the store is full.
    pub fn store_text(&self, text: &[u8], is_named: bool) -> Option<Arc<QueryText>> {
        let copy_text = || {
            let _memory = self.reserve_memory(ENTRY_BYTES + text.len(), is_named)?;
            Some(Arc::new(QueryText { bytes: Bytes::copy_from_slice(text), _memory }))
        };
        if !is_named {
            return copy_text();
        }
        let mut texts = self.texts.lock();
        texts.get(text).and_then(Weak::upgrade).or_else(|| {
            copy_text().inspect(|copy| drop(texts.insert(copy.bytes.clone(), Arc::downgrade(copy))))
        })
    }

    /// Returns `None` if the store is full.
    pub fn create_definition(
        &self,
        text: Arc<QueryText>,
        parameter_types: Box<[u8]>,
        column_hash: u64,
        is_named: bool,
    ) -> Option<Definition> {
        let _memory = self.reserve_memory(ENTRY_BYTES + parameter_types.len(), is_named)?;
        Some(Definition { text, parameter_types, column_hash, _memory })
    }

    pub fn remove_unused_texts(&self) {
        self.texts.lock().retain(|_, text| text.strong_count() > 0);
    }
}

impl Definition {
    pub fn encode_parse(&self, name: &[u8]) -> Vec<u8> {
        let body = [name, b"\0", &self.text.bytes, b"\0", &self.parameter_types].concat();
        encode_message(PARSE, &body)
    }
}

/// Hashes what the server compares when it plans a statement again: the names and types of its columns.
/// `description` is the body of a `RowDescription` or of `NoData`.
pub fn hash_columns(description: &[u8]) -> u64 {
    let (mut hasher, mut columns) =
        (DefaultHasher::new(), description.get(2..).unwrap_or_default());
    while let Some((name, rest)) = split_string(columns)
        && let Some((fields, rest)) = rest.split_at_checked(COLUMN_BYTES)
    {
        hasher.write(name);
        hasher.write(&fields[COLUMN_TYPE_RANGE]);
        columns = rest;
    }
    hasher.finish()
}
