use std::{sync::Arc, time::Duration};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use pagefork_platform::{Listener, Stream, extend_polling, follow_load};
use pagefork_protocol::Request;
use pagefork_types::{BootstrapId, Error, Result, codec, error};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, watch},
    task::JoinSet,
    time,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    counters::{GetProcessCounters, read_process_counters},
    frame::{
        BULK_METHOD, Frame, FrameQueue, FrameReader, PING_METHOD, POLLING_METHOD, split_stream,
    },
    handshake::{Handshake, check_handshakes},
    self_wake::absorb_self_wakes,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A connection is not read while this many of its requests are in progress.
const MAX_CONCURRENT_REQUESTS: usize = 65_536;

type Handler = Box<dyn Fn(&[u8], Responder) -> BoxFuture<'static, ()> + Send + Sync>;

/// Dispatches requests to handlers by method.
#[derive(Default)]
pub struct Router {
    handlers: FxHashMap<u16, Handler>,
    inline_methods: FxHashSet<u16>,
    /// See [`Self::add_routes_on_runtime`].
    runtimes: FxHashMap<u16, Handle>,
    member_requests: watch::Sender<()>,
    accepts_upgrading_peers: bool,
}

struct Responder {
    frames: Arc<FrameQueue>,
    request_id: u64,
    method: u16,
}

impl Responder {
    fn send_response<T: Serialize>(&self, response: &Result<T>) {
        if let Err(error) = self.frames.push_frame(self.request_id, self.method, response) {
            self.send_error(error);
        }
    }

    fn send_error(&self, error: Error) {
        self.send_response::<()>(&Err(error));
    }
}

impl Router {
    /// Registers `handler` for requests of type `R`. It receives a clone of `state`.
    ///
    /// A handler runs on its connection's task until it first waits, so the requests of a connection
    /// start in order, and long computation before that point delays the others. It then runs to
    /// completion in a task of its own, even if the caller disconnects.
    pub fn add_route<R, S, F>(
        &mut self,
        state: S,
        handler: impl Fn(S, R) -> F + Send + Sync + 'static,
    ) where
        R: Request,
        S: Clone + Send + Sync + 'static,
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        let handler: Handler = Box::new(move |payload, responder| {
            let response = codec::decode(payload).map(|request| handler(state.clone(), request));
            Box::pin(async move {
                match response {
                    Ok(response) => responder.send_response(&response.await),
                    Err(error) => responder.send_error(error),
                }
            })
        });
        let previous_handler = self.handlers.insert(R::METHOD, handler);
        assert!(previous_handler.is_none(), "method={} has two handlers", R::METHOD);
    }

    /// Like [`Self::add_route`], for short requests that may be abandoned at any wait. The handler stays
    /// on its connection's task, and is dropped with the connection.
    pub fn add_inline_route<R, S, F>(
        &mut self,
        state: S,
        handler: impl Fn(S, R) -> F + Send + Sync + 'static,
    ) where
        R: Request,
        S: Clone + Send + Sync + 'static,
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        self.add_route(state, handler);
        self.inline_methods.insert(R::METHOD);
    }

    /// Adds the routes of `router`. A connection whose first request is for one of them moves to `runtime`, where
    /// the work of other connections does not delay it.
    pub fn add_routes_on_runtime(&mut self, router: Self, runtime: &Handle) {
        self.inline_methods.extend(router.inline_methods);
        for (method, handler) in router.handlers {
            assert!(
                self.handlers.insert(method, handler).is_none(),
                "method={method} has two handlers"
            );
            self.runtimes.insert(method, runtime.clone());
        }
    }

    /// Serves the connections of [`crate::RpcClient::create_bulk_client`] on `runtime`, with all their requests.
    pub fn set_bulk_runtime(&mut self, runtime: Handle) {
        self.runtimes.insert(BULK_METHOD, runtime);
    }

    /// The receiver is notified of each request from a node with a bootstrap ID, while this server has none.
    pub fn subscribe_to_member_requests(&self) -> watch::Receiver<()> {
        self.member_requests.subscribe()
    }

    /// Accepts connections between a `Legacy` and an `Upgraded` bootstrap ID. Only for a controller, which
    /// chooses and distributes the ID.
    pub fn accept_upgrading_peers(&mut self) {
        self.accepts_upgrading_peers = true;
    }

    /// Like [`Self::serve_as_node`], for a server outside any cluster that advertises its bound address.
    pub async fn serve(self, listener: Box<dyn Listener>) {
        let address = listener.get_address().expect("a bound listener has an address");
        self.serve_as_node(listener, address, watch::channel(BootstrapId::Unknown).1).await
    }

    /// Serves the clients that expect `advertised_address` and have a compatible bootstrap ID, until the
    /// returned future is dropped.
    pub async fn serve_as_node(
        mut self,
        listener: Box<dyn Listener>,
        advertised_address: String,
        bootstrap_ids: watch::Receiver<BootstrapId>,
    ) {
        self.add_route((), async |(), GetProcessCounters| read_process_counters());
        let router = Arc::new(self);
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok(stream) => {
                    let (address, bootstrap_ids) =
                        (advertised_address.clone(), bootstrap_ids.clone());
                    let serve = router.clone().serve_connection(stream, address, bootstrap_ids);
                    connections.spawn(serve);
                    while connections.try_join_next().is_some() {}
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        mut stream: Box<dyn Stream>,
        server_address: String,
        mut bootstrap_ids: watch::Receiver<BootstrapId>,
    ) {
        let handshake = Handshake {
            server_address,
            bootstrap_id: *bootstrap_ids.borrow_and_update(),
            accepts_upgrading_peers: self.accepts_upgrading_peers,
        };
        let accept = async {
            let peer = handshake.exchange_with_peer(&mut stream).await?;
            check_handshakes(&peer, &handshake).map(|()| peer)
        };
        let peer = match time::timeout(HANDSHAKE_TIMEOUT, accept).await {
            Ok(Ok(peer)) => peer,
            Ok(Err(error)) => return tracing::info!(%error, "refused a connection"),
            Err(_) => return tracing::info!("refused a connection without a handshake"),
        };
        let reports_requests = handshake.bootstrap_id == BootstrapId::Unknown
            && peer.bootstrap_id != BootstrapId::Unknown;
        let (mut reader, writer) = split_stream(stream);
        let Ok(first_frame) = reader.read_frame().await else { return };
        let runtime = self.runtimes.get(&first_frame.method).cloned();
        let serve = async move {
            let frames = Arc::<FrameQueue>::default();
            let result = tokio::try_join!(
                biased;
                handshake.detect_unverified_peer(&peer, bootstrap_ids),
                self.read_requests(Some(first_frame), reader, &frames, reports_requests),
                frames.write_frames(writer, false),
            );
            tracing::debug!(?result, "closed a connection");
        };
        match runtime {
            Some(runtime) => {
                drop(AbortOnDropHandle::new(runtime.spawn(absorb_self_wakes(serve))).await)
            }
            None => follow_load(absorb_self_wakes(serve)).await,
        }
    }

    async fn read_requests(
        &self,
        mut first_frame: Option<Frame>,
        mut reader: FrameReader,
        frames: &Arc<FrameQueue>,
        reports_requests: bool,
    ) -> Result<()> {
        let semaphore = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
        let mut inline_responses = FuturesUnordered::new();
        let is_polled = first_frame.as_ref().is_some_and(|frame| frame.method == POLLING_METHOD);
        loop {
            let has_room = inline_responses.len() < MAX_CONCURRENT_REQUESTS;
            let read_frame = async {
                frames.wait_for_space().await;
                match first_frame.take() {
                    Some(frame) => Ok(frame),
                    None => reader.read_frame().await,
                }
            };
            let Frame { request_id, method, payload } = tokio::select! {
                biased;
                Some(()) = inline_responses.next() => {
                    // This task adds all other inline responses that are ready before it writes.
                    frames.mark_urgent();
                    continue;
                }
                frame = read_frame, if has_room => frame?,
            };
            if is_polled {
                extend_polling();
            }
            if reports_requests {
                self.member_requests.send_replace(());
            }
            let responder = Responder { frames: frames.clone(), request_id, method };
            match self.handlers.get(&method) {
                Some(handler) if self.inline_methods.contains(&method) => {
                    inline_responses.push(handler(&payload, responder));
                }
                Some(handler) => {
                    let mut response = handler(&payload, responder);
                    if response.as_mut().now_or_never().is_none() {
                        let permit = semaphore.clone().acquire_owned().await;
                        tokio::spawn(response.map(|()| drop(permit)));
                    }
                }
                None if matches!(method, PING_METHOD | BULK_METHOD | POLLING_METHOD) => {
                    responder.send_response(&Ok(()))
                }
                // The address may have passed to a node of another role, so the caller must try elsewhere.
                None => responder.send_error(error!(
                    Unavailable,
                    "this node's role does not serve method={method}"
                )),
            }
        }
    }
}
