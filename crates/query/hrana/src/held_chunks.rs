//! The entries of a write that its cursor may not send until the write has succeeded.

use std::collections::VecDeque;

use pagefork_sqlite::{Row, SpillFile, SqlResult};

use crate::output::Output;

/// A queue of chunks in a temporary file.
#[derive(Default)]
pub struct HeldChunks {
    file: Option<SpillFile>,
    lengths: VecDeque<usize>,
    read_offset: u64,
    write_offset: u64,
}

impl HeldChunks {
    /// Moves the bytes of `output` from `start_length` on to the end of the queue.
    pub fn push_chunk(
        &mut self,
        output: &mut Output,
        start_length: usize,
        row: &Row<'_>,
    ) -> SqlResult<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(row.create_spill_file()?),
        };
        let chunk = &output.json.0[start_length..];
        file.reserve_space(self.write_offset + chunk.len() as u64)?;
        file.write_all_at(chunk, self.write_offset)?;
        self.write_offset += chunk.len() as u64;
        self.lengths.push_back(chunk.len());
        output.truncate_to(start_length);
        Ok(())
    }

    /// Appends the first chunk to `output`. Returns `false` if the queue is empty.
    pub fn pop_chunk(&mut self, output: &mut Output) -> SqlResult<bool> {
        let (Some(file), Some(length)) = (&self.file, self.lengths.pop_front()) else {
            return Ok(false);
        };
        output.reserve_bytes(length)?;
        let start_length = output.get_length();
        output.json.0.resize(start_length + length, 0);
        file.read_exact_at(&mut output.json.0[start_length..], self.read_offset)
            .inspect_err(|_| output.truncate_to(start_length))?;
        self.read_offset += length as u64;
        Ok(true)
    }
}
