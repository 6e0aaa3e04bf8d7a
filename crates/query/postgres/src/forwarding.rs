//! Carries a session to the query node that owns its branch, over the RPC connection between them.
//!
//! Each direction has at most one chunk in flight, which gives it backpressure. The owner ends a
//! session whose RPC connection closes or that is no longer renewed, so a dead forwarding node holds no
//! locks for long. If the link becomes silent, the session continues on another route.
//!
//! Invariant: each chunk names its offset in its stream, so a resent request neither repeats nor skips a byte.

use std::{
    future,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use pagefork_rpc::Router;
use pagefork_types::{Result, ensure, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    io::{self, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf},
    sync::{Mutex as AsyncMutex, Notify},
    time,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    Service,
    forwarding_protocol::{
        OpenSession, ReceiveResponseBytes, RenewSessions, RouteNumber, SendRequestBytes, SessionId,
        StreamOffset, WatchSession,
    },
    relay::{MAX_BUFFER_BYTES, PROBE_INTERVAL, RelayBuffer, get_max_buffer_bytes},
    session::serve_session,
    session_request::SessionRequest,
};

const RENEWAL_TIMEOUT: Duration = Duration::from_secs(8);

/// The sessions that other nodes forward to this one.
#[derive(Default)]
pub struct ForwardedSessions(Mutex<FxHashMap<SessionId, Arc<ForwardedSession>>>, TaskTracker);

/// The client's end of an in-memory connection.
struct ForwardedSession {
    reader: AsyncMutex<ResponseReader>,
    writer: AsyncMutex<RequestWriter>,
    route_number: AtomicU64,
    renewal: Notify,
    disconnect: Notify,
    removal: CancellationToken,
}

struct RequestWriter {
    stream: WriteHalf<DuplexStream>,
    offset: StreamOffset,
}

impl RequestWriter {
    /// Writes the part of `bytes` that no earlier call has written. It is cancel-safe.
    async fn write_chunk(&mut self, offset: StreamOffset, bytes: &[u8]) -> Result<()> {
        ensure!(
            offset <= self.offset,
            InvalidArgument,
            "offset={offset}, expected at most {}",
            self.offset
        );
        while let Some(remainder @ [_, ..]) = bytes.get((self.offset - offset) as usize..) {
            // A session that has ended may have left an error for the client.
            self.offset += self.stream.write(remainder).await.unwrap_or(remainder.len()) as u64;
        }
        Ok(())
    }
}

struct ResponseReader {
    stream: ReadHalf<DuplexStream>,
    buffer: RelayBuffer,
    last_offset: StreamOffset,
    last_chunk: Bytes,
}

impl ResponseReader {
    /// `offset` is the start or the end of the last chunk. It is cancel-safe.
    async fn read_chunk(&mut self, offset: StreamOffset) -> Result<Bytes> {
        if offset == self.last_offset + self.last_chunk.len() as u64 {
            (self.last_offset, self.last_chunk) = (offset, Bytes::new());
            self.last_chunk = Bytes::copy_from_slice(
                self.buffer.read_bytes(&mut self.stream).await.unwrap_or_default(),
            );
        }
        ensure!(
            offset == self.last_offset,
            InvalidArgument,
            "offset={offset}, expected {}",
            self.last_offset
        );
        Ok(self.last_chunk.clone())
    }
}

fn split_client_end(stream: DuplexStream) -> (ResponseReader, RequestWriter) {
    let (reader, writer) = io::split(stream);
    (
        ResponseReader {
            stream: reader,
            buffer: RelayBuffer::new(MAX_BUFFER_BYTES),
            last_offset: 0,
            last_chunk: Bytes::new(),
        },
        RequestWriter { stream: writer, offset: 0 },
    )
}

/// Reports a disconnect if a request's handler is dropped with the RPC connection of the session's current route.
struct DisconnectGuard<'a>(&'a ForwardedSession, RouteNumber);

impl Drop for DisconnectGuard<'_> {
    fn drop(&mut self) {
        if self.0.route_number.load(Relaxed) == self.1 {
            self.0.disconnect.notify_one();
        }
    }
}

impl ForwardedSessions {
    fn insert_session(&self, id: SessionId, client_end: DuplexStream) -> Arc<ForwardedSession> {
        let (reader, writer) = split_client_end(client_end);
        let session = Arc::new(ForwardedSession {
            reader: reader.into(),
            writer: writer.into(),
            route_number: AtomicU64::new(0),
            renewal: Notify::new(),
            disconnect: Notify::new(),
            removal: CancellationToken::new(),
        });
        self.0.lock().insert(id, session.clone());
        session
    }

    fn remove_session(&self, id: SessionId) {
        if let Some(session) = self.0.lock().remove(&id) {
            session.removal.cancel();
        }
    }

    /// Returns when the session is removed. Each route that the session has used can have a pending call.
    async fn watch_session(&self, WatchSession(id, route_number): WatchSession) -> Result<()> {
        let session = self.get_session(id)?;
        session.route_number.fetch_max(route_number, Relaxed);
        let _guard = DisconnectGuard(&session, route_number);
        session.removal.cancelled().await;
        Ok(())
    }

    pub async fn wait_until_ended(&self) {
        self.1.close();
        self.1.wait().await;
    }

    fn get_session(&self, id: SessionId) -> Result<Arc<ForwardedSession>> {
        let session = self.0.lock().get(&id).cloned();
        session.ok_or_else(|| error!(Unavailable, "the forwarded session has expired"))
    }
}

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, OpenSession(id, request)| {
        accept_session(service, id, request);
        future::ready(Ok(()))
    });
    router.add_route(service.clone(), |service, SendRequestBytes(id, offset, bytes)| async move {
        let session = service.forwarded_sessions.get_session(id)?;
        if bytes.is_empty() {
            session.disconnect.notify_one();
        }
        let writer = &mut *session.writer.lock().await;
        if bytes.is_empty() {
            let _ = writer.stream.shutdown().await;
        }
        writer.write_chunk(offset, &bytes).await
    });
    router.add_inline_route(
        service.clone(),
        |service, ReceiveResponseBytes(id, offset)| async move {
            let session = service.forwarded_sessions.get_session(id)?;
            session.reader.lock().await.read_chunk(offset).await
        },
    );
    router.add_inline_route(service.clone(), |service, request| async move {
        service.forwarded_sessions.watch_session(request).await
    });
    router.add_route(service.clone(), |service, RenewSessions(mut ids)| async move {
        let sessions = service.forwarded_sessions.0.lock();
        ids.retain(|id| sessions.get(id).inspect(|it| it.renewal.notify_one()).is_none());
        Ok(ids)
    });
}

fn accept_session(service: Arc<Service>, id: SessionId, request: SessionRequest) {
    let (client_end, server_end) = io::duplex(get_max_buffer_bytes(&request));
    let session = service.forwarded_sessions.insert_session(id, client_end);
    tokio::spawn(async move {
        let wait_for_expiry = async || {
            while time::timeout(RENEWAL_TIMEOUT, session.renewal.notified()).await.is_ok() {}
        };
        // The relay reads the end of the stream only after the backend has read all requests.
        let wait_for_disconnect = async {
            session.disconnect.notified().await;
            time::sleep(PROBE_INTERVAL).await;
        };
        let serve = serve_session(&service, Box::new(server_end), request);
        tokio::select! {
            biased;
            () = wait_for_expiry() => {}
            () = service.forwarded_sessions.1.track_future(serve) => {
                // The last responses may still be unread.
                wait_for_expiry().await;
            }
            () = wait_for_disconnect => {}
        }
        service.forwarded_sessions.remove_session(id);
    });
}

#[cfg(test)]
mod tests {
    use pagefork_fuzz::fuzz_request;
    use tokio::io::AsyncReadExt;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);
    use crate::{cancellation::CancelStatements, fork_preparation::PrepareFork};

    #[tokio::test(start_paused = true)]
    async fn transfer_resent_chunks_once() {
        let (client_end, mut server_end) = io::duplex(4);
        let (mut reader, mut writer) = split_client_end(client_end);
        let mut received = [0; 4];
        time::timeout(TIMEOUT, writer.write_chunk(0, b"abcdef")).await.unwrap_err();
        server_end.read_exact(&mut received).await.unwrap();
        for (offset, bytes) in [(0, "abcdef"), (6, "g"), (0, "abcdef"), (7, "h")] {
            writer.write_chunk(offset, bytes.as_bytes()).await.unwrap();
        }
        writer.write_chunk(9, b"j").await.unwrap_err();
        server_end.read_exact(&mut received).await.unwrap();
        assert_eq!(&received, b"efgh");

        server_end.write_all(b"ab").await.unwrap();
        assert_eq!(reader.read_chunk(0).await.unwrap(), "ab");
        server_end.write_all(b"cd").await.unwrap();
        for (offset, expected_bytes) in [(0, "ab"), (2, "cd"), (2, "cd")] {
            assert_eq!(reader.read_chunk(offset).await.unwrap(), expected_bytes);
        }
        reader.read_chunk(0).await.unwrap_err();
    }

    /// A pending watch holds the session's buffers, and one of its connection's request slots.
    #[tokio::test(start_paused = true)]
    async fn end_the_watch_of_each_route_with_the_session() {
        let sessions = ForwardedSessions::default();
        let session = Arc::downgrade(&sessions.insert_session(1, io::duplex(1).0));
        let end_session = async {
            tokio::try_join!(
                biased;
                sessions.watch_session(WatchSession(1, 0)),
                sessions.watch_session(WatchSession(1, 1)),
                async {
                    sessions.remove_session(1);
                    Ok(())
                },
            )
        };
        time::timeout(TIMEOUT, end_session).await.unwrap().unwrap();
        assert!(session.upgrade().is_none());
    }

    #[test]
    fn fuzz_requests_and_responses() {
        fuzz_request::<OpenSession>();
        fuzz_request::<SendRequestBytes>();
        fuzz_request::<ReceiveResponseBytes>();
        fuzz_request::<RenewSessions>();
        fuzz_request::<PrepareFork>();
        fuzz_request::<crate::start_placement::StartInstance>();
        fuzz_request::<CancelStatements>();
        fuzz_request::<WatchSession>();
        fuzz_request::<pagefork_protocol::ownership::RenewNodeLease>();
    }
}
