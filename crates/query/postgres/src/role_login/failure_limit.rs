//! Limits the rate of wrong passwords on one query node.
//!
//! Invariant: a password is checked only under the lock of each bucket that applies, so concurrent
//! connections gain no attempts.

use std::{convert::Infallible, net::IpAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use pagefork_types::{Result, error};
use quick_cache::sync::Cache;
use tokio::{
    sync::{Mutex, OwnedMutexGuard},
    time::{self, Instant},
};

const FAILURE_INTERVAL: Duration = Duration::from_millis(500);
/// Admits 20 failures without a delay.
const BURST_DURATION: Duration = Duration::from_secs(10);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_BUCKET_COUNT: usize = 65_536;

#[derive(Clone, PartialEq, Eq, Hash)]
struct BucketKey {
    tenant_name: String,
    role_name: String,
    /// A verifier and a client's address. `None` is the bucket that all sources of a role share until
    /// they have matched that verifier. No key has a branch, because a fork inherits its passwords.
    source: Option<(Bytes, IpAddr)>,
}

struct Bucket {
    /// When all recorded failures have expired.
    refill_time: Instant,
    has_logged_in: bool,
}

pub struct FailureLimit(Cache<BucketKey, Arc<Mutex<Bucket>>>);

impl FailureLimit {
    pub fn new() -> Self {
        Self(Cache::new(MAX_BUCKET_COUNT))
    }

    /// Calls `check_password` once the limits permit it. Its `None` counts as a failure.
    pub async fn run_attempt<T>(
        &self,
        tenant_name: &str,
        role_name: &str,
        verifier: Bytes,
        client_ip: IpAddr,
        check_password: impl FnOnce() -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let create_key = |source| BucketKey {
            tenant_name: tenant_name.into(),
            role_name: role_name.into(),
            source,
        };
        let lock_buckets = async {
            let source = self.lock_bucket(create_key(Some((verifier, client_ip)))).await;
            match source.has_logged_in {
                true => (source, None),
                false => (source, Some(self.lock_bucket(create_key(None)).await)),
            }
        };
        let (mut source, shared) =
            time::timeout(QUEUE_TIMEOUT, lock_buckets).await.map_err(|_| {
                error!(QuotaExceeded, "too many failed logins for role {role_name:?}; retry later")
            })?;
        let output = check_password()?;
        source.has_logged_in |= output.is_some();
        if output.is_none() {
            for mut bucket in shared.into_iter().chain([source]) {
                bucket.refill_time = bucket.refill_time.max(Instant::now()) + FAILURE_INTERVAL;
            }
        }
        Ok(output)
    }

    /// Waits until the bucket admits another failure.
    async fn lock_bucket(&self, key: BucketKey) -> OwnedMutexGuard<Bucket> {
        let Ok(bucket) = self.0.get_or_insert_with(&key, || {
            let bucket = Bucket { refill_time: Instant::now(), has_logged_in: false };
            Ok::<_, Infallible>(Arc::new(Mutex::new(bucket)))
        });
        let bucket = bucket.lock_owned().await;
        let delay = bucket.refill_time.saturating_duration_since(Instant::now() + BURST_DURATION);
        if !delay.is_zero() {
            time::sleep(delay).await;
        }
        bucket
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn limit_failures_across_sources_without_delaying_a_known_source() {
        let limit = FailureLimit::new();
        let run_attempt = async |index: u8, output: Option<()>| {
            let address = IpAddr::from([127, 0, 0, index]);
            limit.run_attempt("acme", "app", "verifier".into(), address, || Ok(output)).await
        };
        assert_eq!(run_attempt(0, Some(())).await, Ok(Some(())));
        let start_time = Instant::now();
        let (results, known_result) = tokio::join!(
            biased;
            join_all((1..=200).map(|index| run_attempt(index, None))),
            async { (run_attempt(0, Some(())).await, start_time.elapsed()) },
        );
        assert_eq!(known_result, (Ok(Some(())), Duration::ZERO));
        let attempt_count = results.iter().filter(|result| result.is_ok()).count();
        assert!((20..=27).contains(&attempt_count), "attempt_count={attempt_count}");
        assert_eq!(run_attempt(201, Some(())).await, Ok(Some(())));
    }

    #[tokio::test(start_paused = true)]
    async fn gain_no_attempts_from_the_password_of_a_fork() {
        let limit = FailureLimit::new();
        let run_attempt = async |index: u8, verifier: &'static str, output: Option<()>| {
            let address = IpAddr::from([127, 0, 0, index]);
            limit.run_attempt("acme", "app", verifier.into(), address, || Ok(output)).await
        };
        join_all((1..=200).map(|index| run_attempt(index, "fork", Some(())))).await;
        let results = join_all((1..=200).map(|index| run_attempt(index, "parent", None))).await;
        assert!(results.iter().flatten().count() <= 27);
    }
}
