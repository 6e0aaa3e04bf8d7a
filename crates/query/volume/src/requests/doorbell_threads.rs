//! One thread for each CPU, pinned to it. A process wakes the thread of its own CPU, so a request for cached
//! pages costs two local context switches, and neither an interrupt nor a lock that other branches share.

use std::{
    fs::{self, File, Permissions},
    hash::Hash,
    io::{self, Read},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::Path,
    sync::Arc,
    task::{Context, Waker},
    thread,
    time::Duration,
};

use pagefork_instance_memory::{DoorbellDecoder, DoorbellMessage};
use pagefork_scheduler::{RequestKind, StageFutureExt};
use rustc_hash::FxHashMap;
use rustix::{
    fs::{CWD, FileType, Mode},
    thread::CpuSet,
};
use tokio::runtime::Handle;

use super::channel::{Channel, ChannelTable};
use crate::{cpu_meter::ThreadMeter, pinning::pin_thread};

/// The default capacity of a FIFO.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// No tenant pays for bytes that announce no request. After a batch with this many, the thread pauses, and
/// the processes that find its FIFO full use their own doorbells.
const MAX_WASTED_BYTES: usize = 2048;
const WASTE_DELAY: Duration = Duration::from_millis(10);

/// Creates the FIFOs in `directory`. The threads run until the process exits.
pub(crate) fn start_doorbell_threads(
    directory: &Path,
    table: &Arc<ChannelTable>,
) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir_all(directory)?;
    fs::set_permissions(directory, Permissions::from_mode(0o711))?;
    let permitted_cpus = rustix::thread::sched_getaffinity(None)?;
    for cpu in (0..CpuSet::MAX_CPU).filter(|&cpu| permitted_cpus.is_set(cpu)) {
        let doorbell = create_fifo(&directory.join(cpu.to_string()))?;
        let (table, runtime) = (table.clone(), Handle::current());
        thread::Builder::new().name("doorbell".into()).spawn(move || {
            if let Err(error) = pin_thread(cpu) {
                tracing::warn!(%error, cpu, "cannot pin a thread, which slows PostgreSQL's file access");
            }
            serve_doorbell(doorbell, &table, &runtime);
        })?;
    }
    Ok(())
}

/// The node is also a writer, so that a read never ends. Nobody can open the FIFO for reading afterwards.
fn create_fifo(path: &Path) -> io::Result<File> {
    rustix::fs::mknodat(CWD, path, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0)?;
    let file = File::options().read(true).write(true).custom_flags(libc::O_NOATIME).open(path)?;
    file.set_permissions(Permissions::from_mode(0o222))?;
    Ok(file)
}

fn serve_doorbell(mut doorbell: File, table: &ChannelTable, runtime: &Handle) {
    let (_runtime_guard, mut meter) = (runtime.enter(), ThreadMeter::default());
    let (mut buffer, mut decoder) = (vec![0; MAX_BATCH_BYTES], DoorbellDecoder::default());
    let (mut messages, mut slots) = (Vec::new(), Vec::new());
    loop {
        // The only possible error is an interruption.
        let Ok(length) = doorbell.read(&mut buffer) else { continue };
        messages.extend(buffer[..length].iter().filter_map(|&byte| decoder.decode_byte(byte)));
        messages.sort_unstable();
        messages.dedup();
        let find_slot = |message: DoorbellMessage| {
            Some((table.find_channel(message.instance_key)?, message.slot_index))
        };
        slots.extend(messages.drain(..).filter_map(find_slot));
        interleave_groups(&mut slots, |(channel, _)| channel.branch.claim.tenant_id);
        let mut wasted_bytes = length;
        for (channel, slot_index) in slots.drain(..) {
            meter.begin_request(&channel.branch.cpu_meter);
            if serve_slot(channel, slot_index) {
                wasted_bytes = wasted_bytes.saturating_sub(DoorbellMessage::SIZE_BYTES);
            }
        }
        if wasted_bytes > MAX_WASTED_BYTES {
            thread::sleep(WASTE_DELAY);
        }
    }
}

/// Polls the request once, which completes nearly all of them. Returns false if the slot has none.
fn serve_slot(channel: Arc<Channel>, slot_index: u8) -> bool {
    let Some(request) = channel.take_request(slot_index) else { return false };
    let runtime = request.get_preferred_runtime();
    let (meter, mut task) = (request.get_meter(), Box::pin(request.execute()));
    if task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
        let task = meter.measure_task(task.time_request(RequestKind::PostgresFile));
        runtime.unwrap_or_else(Handle::current).spawn(task);
    }
    true
}

/// Orders `items` so that each group has one turn before any has its next.
fn interleave_groups<T, K: Eq + Hash>(items: &mut [T], get_group: impl Fn(&T) -> K) {
    if items.len() > 2 {
        let mut turn_counts = FxHashMap::default();
        items.sort_by_cached_key(|item| {
            let turn_count = turn_counts.entry(get_group(item)).or_insert(0usize);
            *turn_count += 1;
            *turn_count
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serve_each_tenant_before_the_next_request_of_any() {
        let mut requests = ["a1", "a2", "a3", "a4", "b1", "b2", "c1"];
        interleave_groups(&mut requests, |request| request.as_bytes()[0]);
        assert_eq!(requests, ["a1", "b1", "c1", "a2", "b2", "a3", "a4"]);
    }
}
