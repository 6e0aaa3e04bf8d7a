//! Journals, temporary databases and sorter runs: in memory while small, else in an unlinked file.

use std::sync::Arc;

use pagefork_types::TenantId;

use crate::{
    Permit, SqlResult, coroutine,
    memory::charge_buffer,
    spill_file::{ScratchSpace, SpillFile},
};

const MAX_MEMORY_BYTES: u64 = 1 << 20;
/// Holds the journal of a typical transaction, which SQLite writes in about ten parts.
const INITIAL_CAPACITY_BYTES: usize = 16 << 10;

pub(crate) struct TemporaryFile {
    space: Arc<ScratchSpace>,
    tenant_id: TenantId,
    /// The whole content, until `file` exists.
    memory: Vec<u8>,
    memory_permit: Permit,
    file: Option<SpillFile>,
    size_bytes: u64,
}

impl TemporaryFile {
    pub fn new(space: Arc<ScratchSpace>, tenant_id: TenantId) -> Self {
        let memory_permit = space.memory_budget.create_permit(tenant_id);
        Self { space, tenant_id, memory_permit, memory: Vec::new(), file: None, size_bytes: 0 }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// The range must lie within the file.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> SqlResult<()> {
        match &self.file {
            Some(file) => {
                coroutine::move_to_background()?;
                file.read_exact_at(buffer, offset)?;
            }
            None => buffer.copy_from_slice(&self.memory[offset as usize..][..buffer.len()]),
        }
        Ok(())
    }

    pub fn write_at(&mut self, bytes: &[u8], offset: u64) -> SqlResult<()> {
        let end = offset + bytes.len() as u64;
        if self.file.is_some() || end > MAX_MEMORY_BYTES {
            coroutine::move_to_background()?;
            let file = self.spill_to_file()?;
            file.reserve_space(end)?;
            file.write_all_at(bytes, offset)?;
        } else {
            charge_buffer(&mut self.memory_permit, end as usize)?;
            if self.memory.capacity() == 0 {
                self.memory.reserve(INITIAL_CAPACITY_BYTES);
            }
            self.memory.resize(self.size_bytes.max(end) as usize, 0);
            self.memory[offset as usize..end as usize].copy_from_slice(bytes);
        }
        self.size_bytes = self.size_bytes.max(end);
        Ok(())
    }

    /// Never extends the file.
    pub fn truncate(&mut self, size_bytes: u64) -> SqlResult<()> {
        self.size_bytes = self.size_bytes.min(size_bytes);
        match &self.file {
            Some(file) => file.set_length(self.size_bytes)?,
            None => self.memory.truncate(self.size_bytes as usize),
        }
        Ok(())
    }

    fn spill_to_file(&mut self) -> SqlResult<&mut SpillFile> {
        let file = match self.file.take() {
            Some(file) => file,
            None => {
                let mut file = self.space.create_file(self.tenant_id)?;
                file.write_all_at(&self.memory, 0)?;
                self.memory = Vec::new();
                self.memory_permit.shrink_to(0);
                file
            }
        };
        Ok(self.file.insert(file))
    }
}
