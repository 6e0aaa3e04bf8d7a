//! A disk with a limit on its throughput, in virtual time. It serves requests in arrival order.

use std::{io, ops::Range, path::Path, sync::Arc, time::Duration};

use async_trait::async_trait;
use pagefork_platform::{
    AlignedBuffer, AsyncReader, BlockingExecutor, Environment, File, FileSystem, IoMode,
};
use pagefork_scheduler::TokenBucket;
use parking_lot::Mutex;
use tokio::time::{self, Instant};

const BURST_DURATION: Duration = Duration::from_millis(100);

/// `inner`, whose transfers are charged to `bucket`.
struct Capped<T> {
    inner: T,
    bucket: Arc<Mutex<TokenBucket>>,
}

pub fn cap_disk(environment: Environment, bytes_per_second: u64) -> Environment {
    let bucket = TokenBucket::new(bytes_per_second, BURST_DURATION, Instant::now());
    let file_system = Capped { inner: environment.file_system, bucket: Arc::new(bucket.into()) };
    let blocking_executor = Arc::new(file_system.wrap_value(environment.blocking_executor));
    Environment { file_system: Arc::new(file_system), blocking_executor, ..environment }
}

impl<T> Capped<T> {
    fn wrap_value<U>(&self, inner: U) -> Capped<U> {
        Capped { inner, bucket: self.bucket.clone() }
    }

    fn get_delay(&self) -> Duration {
        self.bucket.lock().get_delay(Instant::now())
    }

    fn charge_bytes(&self, length: usize) {
        self.bucket.lock().consume_tokens(length as u64, Instant::now());
    }
}

/// A blocking job cannot wait in virtual time, so it starts when the earlier transfers have ended.
impl BlockingExecutor for Capped<Arc<dyn BlockingExecutor>> {
    fn spawn_job(&self, job: Box<dyn FnOnce() + Send>) {
        let (executor, delay) = (self.inner.clone(), self.get_delay());
        tokio::spawn(async move {
            time::sleep(delay).await;
            executor.spawn_job(job);
        });
    }
}

#[async_trait]
impl AsyncReader for Capped<()> {
    async fn read_exact_at(
        &self,
        file: Arc<dyn File>,
        mut buffer: AlignedBuffer,
        offset: u64,
    ) -> io::Result<AlignedBuffer> {
        file.read_exact_at(&mut buffer, offset)?;
        time::sleep(self.get_delay()).await;
        Ok(buffer)
    }
}

impl File for Capped<Arc<dyn File>> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.charge_bytes(buffer.len());
        self.inner.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.charge_bytes(buffer.len());
        self.inner.write_all_at(buffer, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.inner.sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        self.inner.punch_hole(range)
    }
}

impl FileSystem for Capped<Arc<dyn FileSystem>> {
    fn create_file(&self, path: &Path, mode: IoMode) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(self.wrap_value(self.inner.create_file(path, mode)?)))
    }

    fn open_file(&self, path: &Path, mode: IoMode) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(self.wrap_value(self.inner.open_file(path, mode)?)))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.inner.rename_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.inner.remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.inner.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.sync_directory(path)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        self.inner.get_available_bytes(path)
    }

    fn create_async_reader(&self, _queue_depth: usize) -> io::Result<Box<dyn AsyncReader>> {
        Ok(Box::new(self.wrap_value(())))
    }
}
