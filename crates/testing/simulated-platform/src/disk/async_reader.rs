//! Asynchronous reads that complete after a seeded delay, so that flushes, compactions and file
//! removals run while they are in progress.

use std::{io, sync::Arc};

use async_trait::async_trait;
use pagefork_platform::{AlignedBuffer, AsyncReader, File};

use crate::SimulatedDisk;

pub(crate) struct DelayedReader(pub SimulatedDisk);

#[async_trait]
impl AsyncReader for DelayedReader {
    async fn read_exact_at(
        &self,
        file: Arc<dyn File>,
        mut buffer: AlignedBuffer,
        offset: u64,
    ) -> io::Result<AlignedBuffer> {
        tokio::time::sleep(self.0.generate_delay()).await;
        file.read_exact_at(&mut buffer, offset).map(|()| buffer)
    }
}
