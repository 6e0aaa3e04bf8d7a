//! Frees the blocks of large removed files in small steps, on a thread of its own.
//!
//! The kernel frees a file in the call that closes its last handle. With the `discard` mount option, that call
//! blocks its thread, and every sync on the disk, for a time that grows with the file.
//!
//! Invariant: a file is truncated only if it has no name and no other handle. Each handle holds a shared `flock`.
//! After a crash, that needs a file system whose journal orders the removal before the truncation, as ext4 and XFS do.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

const STEP_BYTES: u64 = 2 << 20;
/// Several nodes can share the disk, and a request should not wait for more than one of their steps.
const MAX_PAUSE_PER_STEP_DURATION: u32 = 24;
const MAX_PAUSE: Duration = Duration::from_millis(250);
const MAX_QUEUED_BYTES: u64 = 4 << 30;
/// With less free space, a file is freed at once, because its remover may need the space.
const MIN_AVAILABLE_BYTES: u64 = 4 << 30;

static QUEUED_BYTES: AtomicU64 = AtomicU64::new(0);
static QUEUE: LazyLock<mpsc::Sender<QueuedFile>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<QueuedFile>();
    // After any failure, closing a file frees the rest of it.
    let free_files = move || receiver.into_iter().for_each(|file| _ = file.truncate_in_steps());
    let _ = thread::Builder::new().name("file-removal".to_owned()).spawn(free_files);
    sender
});

struct QueuedFile {
    file: fs::File,
    length: u64,
}

impl QueuedFile {
    fn truncate_in_steps(&self) -> io::Result<()> {
        for step_index in (0..self.length.div_ceil(STEP_BYTES)).rev() {
            if !has_free_space(&self.file)? {
                break;
            }
            let start_time = Instant::now();
            self.file.set_len(step_index * STEP_BYTES)?;
            thread::sleep(compute_pause(
                start_time.elapsed(),
                QUEUED_BYTES.load(Ordering::Relaxed),
            ));
        }
        Ok(())
    }
}

impl Drop for QueuedFile {
    fn drop(&mut self) {
        QUEUED_BYTES.fetch_sub(self.length, Ordering::Relaxed);
    }
}

/// The pause shrinks as the queue fills, because a file that does not fit is freed at once.
fn compute_pause(step_duration: Duration, queued_bytes: u64) -> Duration {
    let free_share = MAX_QUEUED_BYTES.saturating_sub(queued_bytes) as f64 / MAX_QUEUED_BYTES as f64;
    MAX_PAUSE.min(step_duration * MAX_PAUSE_PER_STEP_DURATION).mul_f64(free_share)
}

fn has_free_space(file: &fs::File) -> io::Result<bool> {
    let statistics = rustix::fs::fstatvfs(file)?;
    Ok(statistics.f_bavail * statistics.f_frsize >= MIN_AVAILABLE_BYTES)
}

/// Must follow each opening of a file. Returns `false` if the file has lost its name since then, in which case
/// it may be truncated, and the path must be opened again.
pub(crate) fn register_handle(file: &fs::File) -> io::Result<bool> {
    match file.try_lock_shared() {
        // A file system without locks refuses the exclusive lock too.
        Err(fs::TryLockError::Error(error)) if error.kind() != io::ErrorKind::Unsupported => {
            Err(error)
        }
        _ => Ok(file.metadata()?.nlink() > 0),
    }
}

/// Must be the last use of `file`, whose lock it may release.
pub(crate) fn release_handle(file: &fs::File) -> io::Result<()> {
    let metadata = file.metadata()?;
    let length = metadata.len();
    if metadata.nlink() == 0
        && length > STEP_BYTES
        && QUEUED_BYTES.load(Ordering::Relaxed) + length <= MAX_QUEUED_BYTES
        && has_free_space(file)?
        && file.try_lock().is_ok()
    {
        let file = file.try_clone()?;
        QUEUED_BYTES.fetch_add(length, Ordering::Relaxed);
        let _ = QUEUE.send(QueuedFile { file, length });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FileSystem, IoMode, OsFileSystem};

    #[test]
    fn shorten_the_pause_as_the_queue_fills() {
        let step_duration = Duration::from_millis(10);
        let pauses =
            [0, 1, 2, 3].map(|halves| compute_pause(step_duration, MAX_QUEUED_BYTES / 2 * halves));
        assert_eq!(pauses, [240, 120, 0, 0].map(Duration::from_millis));
    }

    #[test]
    fn truncate_only_a_file_without_a_name_or_a_handle() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name: &str| directory.path().join(name);
        let content = vec![7; 2 * STEP_BYTES as usize];
        let names = ["open", "linked", "unused"];
        names.iter().for_each(|name| fs::write(get_path(name), &content).unwrap());
        let open_file = OsFileSystem.open_file(&get_path("open"), IoMode::Buffered).unwrap();
        fs::hard_link(get_path("linked"), get_path("link")).unwrap();
        let unregistered_file = fs::File::open(get_path("unused")).unwrap();
        names.iter().for_each(|name| OsFileSystem.remove_file(&get_path(name)).unwrap());

        // The queue is ordered, so the earlier files would be truncated before this one.
        let deadline = Instant::now() + Duration::from_secs(60);
        while has_free_space(&unregistered_file).unwrap()
            && unregistered_file.metadata().unwrap().len() > 0
        {
            assert!(Instant::now() < deadline, "the unused file was not truncated");
            thread::sleep(MAX_PAUSE);
        }
        let mut buffer = vec![0; content.len()];
        open_file.read_exact_at(&mut buffer, 0).unwrap();
        assert!(buffer == content && fs::read(get_path("link")).unwrap() == content);
    }
}
