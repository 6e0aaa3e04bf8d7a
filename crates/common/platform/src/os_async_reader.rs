//! Direct reads through Linux native AIO, which unlike io_uring is allowed by Docker's default
//! seccomp profile.
//!
//! A read yields once, and then submits all waiting reads with one system call. Handing it to another
//! task instead would wake a second thread. One task learns of completions through an eventfd, so a read
//! puts no thread to sleep.
//!
//! Invariant: a submitted read's buffer stays in `Queue::slots` until its completion is reaped or the
//! context is destroyed.

use std::{
    any::Any,
    collections::VecDeque,
    io,
    os::fd::{AsRawFd, OwnedFd},
    ptr,
    sync::Arc,
};

use async_trait::async_trait;
use libc::{c_long, c_ulong};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime::{self, Handle},
    sync::oneshot,
    task::AbortHandle,
};

use crate::{
    AlignedBuffer, AsyncReader, File,
    bulk_transfers::admit_transfer,
    follow_load,
    os_file::{OsFile, add_path},
};

/// From `linux/aio_abi.h`.
const IOCB_CMD_PREAD: u16 = 0;
const IOCB_FLAG_RESFD: u32 = 1;

/// `struct io_event` of `linux/aio_abi.h`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct IoEvent {
    data: u64,
    control_block: u64,
    result: i64,
    second_result: i64,
}

struct Read {
    file: Arc<OsFile>,
    buffer: AlignedBuffer,
    offset: u64,
    sender: oneshot::Sender<io::Result<AlignedBuffer>>,
}

pub(crate) struct OsAsyncReader {
    driver: Arc<Driver>,
    completion_task: AbortHandle,
}

impl OsAsyncReader {
    /// Spawns the task that reaps completions. It ends when the reader is dropped.
    pub fn new(queue_depth: usize) -> io::Result<Self> {
        let driver = Arc::new(Driver::new(queue_depth)?);
        let completions = driver.clone().run_completions(driver.register_signal()?);
        let completion_task = tokio::spawn(follow_load(completions)).abort_handle();
        Ok(Self { driver, completion_task })
    }
}

impl Drop for OsAsyncReader {
    fn drop(&mut self) {
        self.completion_task.abort();
    }
}

#[async_trait]
impl AsyncReader for OsAsyncReader {
    async fn read_exact_at(
        &self,
        file: Arc<dyn File>,
        buffer: AlignedBuffer,
        offset: u64,
    ) -> io::Result<AlignedBuffer> {
        let file: Arc<dyn Any + Send + Sync> = file;
        let file = file.downcast().expect("the file is from the reader's file system");
        let _permit = admit_transfer(buffer.len()).await;
        let (sender, receiver) = oneshot::channel();
        self.driver.queue.lock().waiting_reads.push_back(Read { file, buffer, offset, sender });
        // Lets the requests that are ready add their reads to this submission.
        tokio::task::yield_now().await;
        self.driver.submit_reads();
        receiver.await.expect("the driver outlives its reads")
    }
}

fn check_result(result: c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

struct Queue {
    waiting_reads: VecDeque<Read>,
    slots: Vec<Option<Read>>,
    free_indexes: Vec<usize>,
}

struct Driver {
    context: c_ulong,
    completion_signal: Arc<OwnedFd>,
    /// Is not locked during a system call.
    queue: Mutex<Queue>,
}

struct Registration {
    signal: AsyncFd<Arc<OwnedFd>>,
    runtime_id: runtime::Id,
}

impl Driver {
    fn new(queue_depth: usize) -> io::Result<Self> {
        let completion_signal = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?.into();
        let mut context: c_ulong = 0;
        // SAFETY: `context` is zero, as the call requires, and outlives it.
        let result = unsafe { libc::syscall(libc::SYS_io_setup, queue_depth, &raw mut context) };
        check_result(result).map_err(|error| {
            let message = format!("cannot reserve {queue_depth} of sysctl fs.aio-max-nr: {error}");
            io::Error::new(error.kind(), message)
        })?;
        let queue = Queue {
            waiting_reads: VecDeque::new(),
            slots: (0..queue_depth).map(|_| None).collect(),
            free_indexes: (0..queue_depth).collect(),
        };
        Ok(Self { context, completion_signal, queue: Mutex::new(queue) })
    }

    /// Registers the eventfd with the current runtime. It is readable at once if any read has ever completed.
    fn register_signal(&self) -> io::Result<Registration> {
        let descriptor = self.completion_signal.clone();
        // SAFETY: an `OwnedFd` stays open and unchanged while the `AsyncFd` has a reference to it.
        let signal = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Registration { signal, runtime_id: Handle::current().id() })
    }

    async fn run_completions(self: Arc<Self>, mut registration: Registration) {
        let mut events = vec![IoEvent::default(); self.queue.lock().slots.len()];
        while let Ok(mut readiness) = registration.signal.readable().await {
            // Readiness is edge-triggered, so the eventfd's counter never has to be reset.
            readiness.clear_ready();
            self.reap_completions(&mut events);
            self.submit_reads();
            // After a failure, the previous runtime still reports the completions.
            if registration.runtime_id != Handle::current().id()
                && let Ok(new_registration) = self.register_signal()
            {
                registration = new_registration;
            }
        }
    }

    /// Moves waiting reads to the free slots, and returns their control blocks.
    fn assign_slots(&self) -> Vec<libc::iocb> {
        let Queue { waiting_reads, slots, free_indexes } = &mut *self.queue.lock();
        let read_count = waiting_reads.len().min(free_indexes.len());
        let create_control_block = |read: Read| {
            let index = free_indexes.pop().expect("a slot is free for each of read_count reads");
            let read = slots[index].insert(read);
            // SAFETY: the structure holds only integers, and zero is the default of each.
            let mut block: libc::iocb = unsafe { std::mem::zeroed() };
            (block.aio_data, block.aio_lio_opcode) = (index as u64, IOCB_CMD_PREAD);
            (block.aio_fildes, block.aio_offset) =
                (read.file.file.as_raw_fd() as u32, read.offset as i64);
            (block.aio_buf, block.aio_nbytes) =
                (read.buffer.as_mut_ptr() as u64, read.buffer.len() as u64);
            (block.aio_flags, block.aio_resfd) =
                (IOCB_FLAG_RESFD, self.completion_signal.as_raw_fd() as u32);
            block
        };
        waiting_reads.drain(..read_count).map(create_control_block).collect()
    }

    fn submit_reads(&self) {
        // A refused read frees its slot without a completion, so one pass may not be enough.
        while let mut blocks = self.assign_slots()
            && !blocks.is_empty()
        {
            self.submit_control_blocks(&mut blocks);
        }
    }

    fn submit_control_blocks(&self, blocks: &mut [libc::iocb]) {
        let pointers: Vec<_> = blocks.iter_mut().map(ptr::from_mut).collect();
        let mut submitted_count = 0;
        while submitted_count < pointers.len() {
            let remainder = &pointers[submitted_count..];
            // SAFETY: the kernel copies the control blocks during the call, and their buffers stay
            // allocated and untouched in `slots` until the reads complete.
            let result = unsafe {
                libc::syscall(
                    libc::SYS_io_submit,
                    self.context,
                    remainder.len(),
                    remainder.as_ptr(),
                )
            };
            // An error concerns the first control block, and none after it was submitted.
            submitted_count += check_result(result).unwrap_or_else(|error| {
                self.finish_read(blocks[submitted_count].aio_data as usize, Err(error));
                1
            });
        }
    }

    fn reap_completions(&self, events: &mut [IoEvent]) {
        let (min_count, timeout): (c_long, _) = (0, &libc::timespec::default());
        // SAFETY: the length is that of `events`, and `timeout` outlives the call.
        let result = unsafe {
            libc::syscall(
                libc::SYS_io_getevents,
                self.context,
                min_count,
                events.len(),
                events.as_mut_ptr(),
                timeout,
            )
        };
        let event_count = match check_result(result) {
            // Linux returns EINTR in place of 0 events while a signal is pending, even without a wait.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => 0,
            result => result.expect("the arguments of io_getevents are valid"),
        };
        for &IoEvent { data, result, .. } in &events[..event_count] {
            let length =
                usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result as i32));
            self.finish_read(data as usize, length);
        }
    }

    fn finish_read(&self, index: usize, length: io::Result<usize>) {
        let mut queue = self.queue.lock();
        let Read { file, buffer, sender, .. } =
            queue.slots[index].take().expect("the slot is in use");
        queue.free_indexes.push(index);
        drop(queue);
        let result = match length {
            Ok(length) if length == buffer.len() => Ok(buffer),
            Ok(_) => Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => Err(error),
        };
        let _ = sender.send(add_path(result, "read", &file.path));
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        // SAFETY: the context is valid and is not used again. The call waits for the reads in
        // progress, so their buffers can be freed after it.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use super::*;
    use crate::{DIRECT_IO_ALIGNMENT, FileSystem, IoMode, OsFileSystem};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn complete_more_reads_than_the_queue_depth_and_report_each_error() {
        const BLOCK_COUNT: usize = 64;
        let directory = tempfile::tempdir().unwrap();
        let file =
            OsFileSystem.create_file(&directory.path().join("file"), IoMode::Direct).unwrap();
        let mut content = AlignedBuffer::new(BLOCK_COUNT * DIRECT_IO_ALIGNMENT);
        for (index, block) in content.chunks_mut(DIRECT_IO_ALIGNMENT).enumerate() {
            block.fill(index as u8);
        }
        file.write_all_at(&content, 0).unwrap();

        let reader: Arc<dyn AsyncReader> = OsFileSystem.create_async_reader(4).unwrap().into();
        let mut tasks = JoinSet::new();
        for index in (0..BLOCK_COUNT + 2).cycle().take(2000) {
            let (reader, file) = (reader.clone(), file.clone());
            tasks.spawn(async move {
                // The kernel refuses to submit a negative offset.
                let offset = if index > BLOCK_COUNT {
                    u64::MAX
                } else {
                    (index * DIRECT_IO_ALIGNMENT) as u64
                };
                let result = reader.read_exact_at(file, AlignedBuffer::new(1), offset).await;
                let expected_result = match index {
                    ..BLOCK_COUNT => Ok(vec![index as u8; DIRECT_IO_ALIGNMENT]),
                    BLOCK_COUNT => Err(io::ErrorKind::UnexpectedEof),
                    _ => Err(io::ErrorKind::InvalidInput),
                };
                assert_eq!(
                    result.map(|buffer| buffer.to_vec()).map_err(|error| error.kind()),
                    expected_result
                );
            });
        }
        tasks.join_all().await;
    }

    #[tokio::test]
    async fn reap_no_completions_while_signals_arrive() {
        extern "C" fn ignore_signal(_: libc::c_int) {}
        // SAFETY: the handler does nothing, and nothing else in the process uses SIGURG.
        let thread_id = unsafe {
            libc::signal(libc::SIGURG, ignore_signal as *const () as libc::sighandler_t);
            libc::pthread_self()
        };
        let driver = Driver::new(4).unwrap();
        std::thread::scope(|scope| {
            let sender = scope.spawn(|| {
                for _ in 0..100_000 {
                    // SAFETY: the target thread outlives the scope.
                    assert_eq!(unsafe { libc::pthread_kill(thread_id, libc::SIGURG) }, 0);
                }
            });
            while !sender.is_finished() {
                driver.reap_completions(&mut [IoEvent::default(); 4]);
            }
        });
        assert_eq!(driver.queue.lock().free_indexes.len(), 4);
    }
}
