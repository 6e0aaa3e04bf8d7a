//! Finds the leader of a replicated group by trying its members, and reaches it through one of them if
//! the direct link is cut.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, future::OptionFuture, stream::FuturesUnordered};
use pagefork_protocol::{Request, record::GetSessionGeneration};
use pagefork_rpc::{Attempts, Outcome, RpcClient, split_relayed_address};
use pagefork_types::{Error, ErrorCode, PartitionId, Result, error};
use parking_lot::RwLock;
use tokio::time::{self, Instant};

use crate::{
    congestion_window::{CongestionWindow, LargeRecord},
    controller_backoff::{ControllerBackoff, ProbeKind, ReserveProbe},
    relay::{find_responding_address, is_reachable},
    route_search::RouteSearches,
};

const DIRECT_LINK_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Nodes outside the group multiply the connections of a search, so it includes them only after this
/// many search intervals, by which time a direct connection has timed out.
const EXTERNAL_RELAY_DELAY_INTERVALS: u32 = 4;
/// Bounds the repetitions of a large record that an overloaded leader refuses while its outcome is unknown.
const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(60);
/// While a request is unanswered, it is also sent to another member at twice this interval. That
/// member either names the same leader, or is the successor of a leader that is paused or cut off.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
/// A large record is not sent again with less time left, because an unanswered copy makes its outcome unknown.
const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);
const PROBE_RESERVATION_TIMEOUT: Duration = Duration::from_millis(200);
const ROUTE_SEARCH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(crate) struct RetryPolicy {
    /// The leader is expected to take this long, so no other member is probed meanwhile.
    pub expected_wait: Duration,
    /// Each copy of such a request needs room in the [`CongestionWindow`]. After the first, it goes only to a member that has
    /// answered a small request as the partition's leader.
    pub large_record: Option<(PartitionId, LargeRecord)>,
}

/// Succeeds if `address` leads the partition. No error is `OutcomeUnknown`.
async fn probe_leader(
    rpc: &RpcClient,
    address: Arc<str>,
    partition_id: PartitionId,
) -> (Arc<str>, Result<()>) {
    let probe = rpc.send_request(&address, &GetSessionGeneration { partition_id });
    let result = probe.await.map(drop).map_err(|error| match error.code {
        ErrorCode::NotLeader { .. } => error,
        _ => Error::new(ErrorCode::Unavailable, error.message),
    });
    (address, result)
}

/// Remembers the address, direct or relayed, that last answered as leader.
#[derive(Default)]
pub(crate) struct LeaderRoute {
    leader_address: RwLock<Option<Arc<str>>>,
    window: CongestionWindow,
    /// Present in a node's route to the controller.
    pub backoff: OnceLock<ControllerBackoff>,
}

impl LeaderRoute {
    fn generate_backoff_delay(&self) -> Duration {
        self.backoff.get().map_or(Duration::ZERO, ControllerBackoff::generate_retry_delay)
    }

    fn try_start_probe(&self, kind: ProbeKind) -> bool {
        self.backoff.get().is_none_or(|backoff| backoff.try_start_probe(kind))
    }

    /// Returns the address at which `leader` responds, unless the backoff postpones the probe.
    async fn probe_through_relay(
        &self,
        rpc: &RpcClient,
        probe_rpc: &RpcClient,
        leader: Arc<str>,
        relay: Arc<str>,
    ) -> Option<Arc<str>> {
        let is_permitted = self.try_start_probe(ProbeKind::Relay)
            || self.backoff.get().is_some_and(ControllerBackoff::is_joining)
                && rpc.call(&relay, &ReserveProbe, PROBE_RESERVATION_TIMEOUT).await == Ok(true);
        if is_permitted { find_responding_address(probe_rpc, leader, relay).await } else { None }
    }

    /// Returns the first definite response. `request` may reach several members, several times.
    pub async fn call_leader<R: Request>(
        self: &Arc<Self>,
        rpc: &RpcClient,
        route_searches: &Arc<RouteSearches>,
        (list_addresses, list_external_relays): (
            impl Fn() -> Vec<String>,
            impl Fn() -> Vec<String>,
        ),
        request: &R,
        RetryPolicy { mut expected_wait, large_record }: RetryPolicy,
        &mut Attempts { mut start_time, timeout, ref mut may_be_applied }: &mut Attempts,
    ) -> Outcome<R::Response> {
        let probe_rpc = &route_searches.rpc;
        let mut deadline = start_time + timeout;
        let known_leader = self.leader_address.read().clone();
        let mut next_address = known_leader.clone();
        let send_request =
            |address: Arc<str>| rpc.send_request(&address, request).map(|result| (address, result));
        let (mut attempts, mut leader_probes) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut pending_addresses, mut failed_addresses) = (Vec::new(), Vec::new());
        let mut relay_probe = None;
        let (mut member_index, mut retry_delay) = (0, Duration::ZERO);
        let mut last_error = None;
        // Whether the next attempt follows a redirect without backoff. Two in a row could be a cycle.
        let mut is_redirected = false;
        // `relay_probe` needs a member that reaches the leader. The search finds the other routes.
        let mut search_time = Instant::now() + expected_wait + ROUTE_SEARCH_INTERVAL;
        let (mut route_search, mut relayed_addresses) = (None, Vec::new());

        let (mut permit, mut has_sent_copy) = (None, false);

        while Instant::now() < deadline {
            if let Some((_, record)) = large_record.filter(|_| permit.is_none()) {
                let wait_start = Instant::now();
                permit = Box::pin(self.window.acquire_permit(record, timeout)).await;
                if permit.is_none() {
                    break;
                }
                // The leader has answered other records meanwhile.
                let wait_duration = wait_start.elapsed();
                for time in [&mut start_time, &mut deadline, &mut search_time] {
                    *time += wait_duration;
                }
            }
            if route_search.is_none()
                && Instant::now() >= search_time
                && self.try_start_probe(ProbeKind::RouteSearch)
            {
                let elapsed_time = start_time.elapsed();
                let relays =
                    if elapsed_time < ROUTE_SEARCH_INTERVAL * EXTERNAL_RELAY_DELAY_INTERVALS {
                        Vec::new()
                    } else {
                        list_external_relays()
                    };
                route_search =
                    Some(route_searches.find_member_routes(rpc, list_addresses(), relays).boxed());
            }
            let address = next_address.take().or_else(|| {
                let mut addresses = list_addresses();
                addresses.extend_from_slice(&relayed_addresses);
                let mut candidates = addresses.iter().map(|_| {
                    member_index += 1;
                    Arc::from(addresses[(member_index - 1) % addresses.len()].as_str())
                });
                candidates.find(|address| !pending_addresses.contains(address))
            });
            if let Some(address) = address.filter(|address| !pending_addresses.contains(address)) {
                pending_addresses.push(address.clone());
                match large_record.filter(|_| std::mem::replace(&mut has_sent_copy, true)) {
                    Some((id, _)) => leader_probes.push(probe_leader(rpc, address, id).boxed()),
                    None => attempts.push(send_request(address)),
                }
            }

            let mut wake_time = Instant::now()
                + std::mem::take(&mut expected_wait)
                + (MAX_RETRY_DELAY + self.generate_backoff_delay()) * 2;
            loop {
                let ((address, result), is_copy) = tokio::select! {
                    biased;
                    Some(attempt) = attempts.next() => (attempt, true),
                    Some((address, result)) = leader_probes.next() => match result {
                        Ok(()) => {
                            if Instant::now() + MIN_RESPONSE_TIMEOUT < deadline {
                                attempts.push(send_request(address));
                            }
                            continue;
                        }
                        Err(error) => ((address, Err(error)), false),
                    },
                    Some(responding_address) = OptionFuture::from(relay_probe.as_mut()) => {
                        relay_probe = None;
                        let Some(address): Option<Arc<str>> = responding_address else { continue };
                        // A reachable leader is holding the request, so no other route is needed.
                        if pending_addresses.contains(&address) {
                            search_time = Instant::now() + ROUTE_SEARCH_INTERVAL;
                        }
                        if split_relayed_address(&address).is_none() {
                            continue;
                        }
                        next_address = Some(address);
                        break;
                    }
                    Some(routes) = OptionFuture::from(route_search.as_mut()) => {
                        (route_search, search_time) = (None, Instant::now() + ROUTE_SEARCH_INTERVAL);
                        relayed_addresses = routes.into_values().collect();
                        continue;
                    }
                    () = time::sleep_until(wake_time.min(deadline)) => break,
                };
                // The refusal is not final while another copy may apply, but it shows that the leader responds.
                let is_overloaded =
                    result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded);
                if large_record.is_some() && is_overloaded {
                    deadline = (Instant::now() + timeout)
                        .min(start_time + MAX_OVERLOAD_DURATION)
                        .max(deadline);
                }
                let is_outcome_open = *may_be_applied || !attempts.is_empty();
                match Outcome::classify_result(result, is_outcome_open) {
                    Outcome::Retry(error) | Outcome::Unknown(error)
                        if error.code != ErrorCode::Internal =>
                    {
                        pending_addresses.retain(|pending_address| *pending_address != address);
                        *may_be_applied |= error.code == ErrorCode::OutcomeUnknown;
                        if let ErrorCode::NotLeader { leader_address: Some(leader_address) } =
                            &error.code
                        {
                            let leader = Arc::<str>::from(leader_address.as_str());
                            if (pending_addresses.contains(&leader)
                                || failed_addresses.contains(&leader))
                                && relay_probe.is_none()
                                && split_relayed_address(&address).is_none()
                            {
                                let probe = self.probe_through_relay(
                                    rpc,
                                    probe_rpc,
                                    leader.clone(),
                                    address,
                                );
                                relay_probe = Some(Box::pin(probe));
                            }
                            is_redirected = !is_redirected && !failed_addresses.contains(&leader);
                            next_address = Some(leader);
                        } else {
                            is_redirected = false;
                            if !failed_addresses.contains(&address) {
                                failed_addresses.push(address);
                            }
                        }
                        if !next_address
                            .as_ref()
                            .is_some_and(|address| pending_addresses.contains(address))
                        {
                            wake_time = Instant::now() + retry_delay;
                            if !is_redirected {
                                wake_time += self.generate_backoff_delay();
                            }
                            retry_delay = (retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                        } else {
                            next_address = None;
                        }
                        // A redirection must not hide the reason for which the leader refused.
                        if last_error.is_none()
                            || !matches!(
                                error.code,
                                ErrorCode::NotLeader { leader_address: Some(_) }
                            )
                        {
                            last_error = Some(error);
                        }
                        if let Some(permit) = permit.take_if(|_| is_copy && attempts.is_empty()) {
                            permit.record_refusal();
                            // A probe that succeeds must not send a copy without a permit.
                            leader_probes.clear();
                            pending_addresses.clear();
                        }
                    }
                    outcome => {
                        *may_be_applied = is_outcome_open;
                        match permit {
                            Some(permit) if is_overloaded => permit.record_refusal(),
                            Some(permit) => {
                                permit.record_response(matches!(outcome, Outcome::Applied(_)))
                            }
                            None => {}
                        }
                        self.backoff.get().inspect(|backoff| backoff.record_response());
                        if known_leader.as_ref() != Some(&address) {
                            self.set_leader_address(rpc, address);
                        }
                        return outcome;
                    }
                }
            }
        }

        let cause =
            last_error.map_or_else(|| "no member responded".to_owned(), |error| error.message);
        *may_be_applied |= !attempts.is_empty();
        if *may_be_applied {
            Outcome::Unknown(error!(
                OutcomeUnknown,
                "no leader responded within {timeout:?}: {cause}"
            ))
        } else {
            Outcome::Retry(error!(
                Unavailable,
                "no leader accepted the request within {timeout:?}: {cause}"
            ))
        }
    }

    /// A relayed address is replaced with the direct one once that responds.
    fn set_leader_address(self: &Arc<Self>, rpc: &RpcClient, address: Arc<str>) {
        let previous_address = self.leader_address.write().replace(address.clone());
        if previous_address.as_ref() != Some(&address)
            && let Some((direct_address, _)) = split_relayed_address(&address)
        {
            tracing::warn!(%address, "the leader responds only through another member");
            let (direct_address, route, rpc) =
                (Arc::from(direct_address), self.clone(), rpc.clone());
            tokio::spawn(async move {
                while route.leader_address.read().as_ref() == Some(&address) {
                    time::sleep(DIRECT_LINK_PROBE_INTERVAL).await;
                    if is_reachable(&rpc, &direct_address).await {
                        let mut current_address = route.leader_address.write();
                        if current_address.as_ref() == Some(&address) {
                            *current_address = Some(direct_address);
                        }
                        break;
                    }
                }
            });
        }
    }
}
