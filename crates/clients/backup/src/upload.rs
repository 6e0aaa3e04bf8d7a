//! Uploads objects to a bucket with timeouts that follow the speed of the link.
//!
//! Buffers hide an upload's progress, so one request cannot distinguish a silent server from a slow link. After a
//! timeout, the uploader therefore sends growing prefixes of the object as probes. A slow link completes each in a
//! time proportional to its size. A silent server completes none beyond some size, and the upload fails.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Result, bail};
use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use tokio::time::{self, Instant};

use crate::format::{ObjectKind, TenantKey};

const MIN_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_PROBE_BYTES: usize = 4096;
const PROBE_GROWTH_FACTOR: u32 = 4;
/// The timeout of each attempt of one request, as a multiple of the first.
const TIMEOUT_FACTORS: [u32; 3] = [1, 2, 8];

type PutFunction =
    dyn Fn(Path, Bytes) -> BoxFuture<'static, object_store::Result<()>> + Send + Sync;

pub struct Uploader {
    put_object: Box<PutFunction>,
    /// The duration of the slowest successful request.
    max_upload_seconds: AtomicU64,
}

impl Uploader {
    /// `store` must have no read timeout, which would include the time to send a request's body.
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        let put_object = move |path, bytes: Bytes| {
            let store = store.clone();
            async move { store.put(&path, bytes.into()).await.map(drop) }.boxed()
        };
        Self { put_object: Box::new(put_object), max_upload_seconds: 0.into() }
    }

    pub async fn upload_bytes(&self, path: &Path, bytes: Bytes) -> Result<()> {
        let max_duration = Duration::from_secs(self.max_upload_seconds.load(Ordering::Relaxed));
        if self.attempt_upload(path, &bytes, MIN_TIMEOUT.max(2 * max_duration)).await?.is_some() {
            return Ok(());
        }
        // No backup refers to this pack, so `backup delete` removes it.
        let probe_path = TenantKey::default().format_path(ObjectKind::Pack, 0);
        let shrink_length = |length: &usize| {
            Some(length / PROBE_GROWTH_FACTOR as usize).filter(|&length| length >= MIN_PROBE_BYTES)
        };
        let lengths: Vec<_> =
            std::iter::successors(shrink_length(&bytes.len()), shrink_length).collect();
        let mut expected_duration = Duration::ZERO;
        for length in lengths.into_iter().rev() {
            let probe = bytes.slice(..length);
            let duration = self.upload_with_retries(&probe_path, &probe, expected_duration).await?;
            expected_duration = duration * PROBE_GROWTH_FACTOR;
        }
        self.upload_with_retries(path, &bytes, expected_duration).await.map(drop)
    }

    /// Returns the duration of the successful attempt.
    async fn upload_with_retries(
        &self,
        path: &Path,
        bytes: &Bytes,
        expected_duration: Duration,
    ) -> Result<Duration> {
        let timeouts =
            TIMEOUT_FACTORS.map(|factor| MIN_TIMEOUT.max(2 * expected_duration) * factor);
        for timeout in timeouts {
            if let Some(duration) = self.attempt_upload(path, bytes, timeout).await? {
                return Ok(duration);
            }
        }
        bail!(
            "the server answered no upload of {} bytes within timeouts={timeouts:.0?}",
            bytes.len()
        )
    }

    /// Returns the duration of the upload, or `None` after `timeout`.
    async fn attempt_upload(
        &self,
        path: &Path,
        bytes: &Bytes,
        timeout: Duration,
    ) -> Result<Option<Duration>> {
        let start_time = Instant::now();
        let upload = (self.put_object)(path.clone(), bytes.clone());
        let Ok(result) = time::timeout(timeout, upload).await else { return Ok(None) };
        result?;
        self.max_upload_seconds.fetch_max(start_time.elapsed().as_secs(), Ordering::Relaxed);
        Ok(Some(start_time.elapsed()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACK_BYTES: u64 = 8 << 20;
    const SILENCE_SECONDS: u64 = 86_400;

    /// `get_delay_seconds` maps the size of a request to the time until its response.
    fn create_uploader(get_delay_seconds: impl Fn(u64) -> u64 + Send + Sync + 'static) -> Uploader {
        let put_object = move |_, bytes: Bytes| {
            time::sleep(Duration::from_secs(get_delay_seconds(bytes.len() as u64))).map(Ok).boxed()
        };
        Uploader { put_object: Box::new(put_object), max_upload_seconds: 0.into() }
    }

    /// Returns whether the upload succeeded, and its duration in seconds.
    async fn upload_pack(uploader: &Uploader) -> (bool, u64) {
        let start_time = Instant::now();
        let result =
            uploader.upload_bytes(&"pack".into(), vec![1; PACK_BYTES as usize].into()).await;
        (result.is_ok(), start_time.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn repeat_an_unanswered_upload() {
        let delay_seconds = AtomicU64::new(SILENCE_SECONDS);
        let uploader = create_uploader(move |_| delay_seconds.swap(0, Ordering::Relaxed));
        assert_eq!(upload_pack(&uploader).await, (true, 30));
    }

    #[tokio::test(start_paused = true)]
    async fn probe_a_slow_link_only_for_the_first_upload() {
        let (uploader, pack_seconds) = (create_uploader(|length| length / 4096), PACK_BYTES / 4096);
        assert_eq!(upload_pack(&uploader).await, (true, 30 + pack_seconds * 4 / 3));
        assert_eq!(upload_pack(&uploader).await, (true, pack_seconds));
    }

    #[tokio::test(start_paused = true)]
    async fn fail_if_the_server_answers_only_small_uploads() {
        for max_answered_bytes in [0, 100_000, PACK_BYTES - 1] {
            let uploader = create_uploader(move |length| {
                u64::from(length > max_answered_bytes) * SILENCE_SECONDS
            });
            assert_eq!(upload_pack(&uploader).await, (false, 360));
        }
    }
}
