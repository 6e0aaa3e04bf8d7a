//! The streaming replication protocol, as far as a logical consumer needs it.

use std::{
    fmt, io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use bytes::{Buf, Bytes};
use futures_util::StreamExt;
use tokio::{
    io::AsyncWriteExt,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time,
};
use tokio_postgres::types::PgLsn;
use tokio_util::{
    codec::{FramedRead, LengthDelimitedCodec},
    task::AbortOnDropHandle,
};

use super::{
    pgoutput::Message,
    replication_login::{Socket, log_in_for_replication},
    source_server::SourceServer,
};

const HEADER_BYTES: usize = 5;
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the messages that have been received and not yet taken. A larger one waits alone.
const MAX_QUEUED_BYTES: usize = 4 << 20;

/// An `ErrorResponse` on a replication connection.
#[derive(Debug)]
pub struct ReplicationError {
    pub sqlstate: String,
    message: String,
}

impl fmt::Display for ReplicationError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the source's replication connection failed: {}", self.message)
    }
}

impl std::error::Error for ReplicationError {}

pub struct ReplicationConnection(FramedRead<Box<dyn Socket>, LengthDelimitedCodec>);

impl ReplicationConnection {
    /// `settings` is a script of `SET` statements.
    pub async fn connect(server: &SourceServer, settings: &str) -> Result<Self> {
        let socket = (log_in_for_replication(server).await)
            .context("cannot open a replication connection to the source")?;
        // A frame is a tag, a length that includes itself, and the body.
        let frames = LengthDelimitedCodec::builder()
            .length_field_offset(1)
            .length_adjustment(1)
            .num_skip(0)
            .max_frame_length(i32::MAX as usize)
            .new_read(socket);
        let mut connection = Self(frames);
        connection.run_command(settings).await?;
        Ok(connection)
    }

    async fn send_message(&mut self, tag: u8, body: &[u8]) -> Result<()> {
        let length = (body.len() + size_of::<u32>()) as u32;
        let socket = self.0.get_mut();
        socket.write_all(&[&[tag][..], &length.to_be_bytes(), body].concat()).await?;
        Ok(socket.flush().await?)
    }

    /// Returns the tag and the body. It is cancel safe.
    async fn receive_message(&mut self) -> Result<(u8, Bytes)> {
        let frame = self.0.next().await.unwrap_or_else(|| Err(io::ErrorKind::UnexpectedEof.into()));
        let mut body = frame.context("the source closed the replication connection")?.freeze();
        let tag = body.try_get_u8()?;
        body.try_copy_to_slice(&mut [0; HEADER_BYTES - 1])?;
        if tag != b'E' {
            return Ok((tag, body));
        }
        let find_field = |code: u8| {
            let value = body.split(|&byte| byte == 0).find_map(|it| it.strip_prefix(&[code]));
            String::from_utf8_lossy(value.unwrap_or_default()).into_owned()
        };
        let message = format!("{} {}", find_field(b'M'), find_field(b'D')).trim_end().into();
        Err(ReplicationError { sqlstate: find_field(b'C'), message }.into())
    }

    /// Returns the values of the last row, once the command has ended or has begun to stream.
    async fn run_command(&mut self, command: &str) -> Result<Vec<String>> {
        self.send_message(b'Q', &[command.as_bytes(), b"\0"].concat()).await?;
        let mut values = Vec::new();
        loop {
            match self.receive_message().await? {
                (b'Z' | b'W', _) => return Ok(values),
                (b'D', mut body) => {
                    values.clear();
                    for _ in 0..body.try_get_u16()? {
                        let mut value = vec![0; body.try_get_i32()?.max(0) as usize];
                        body.try_copy_to_slice(&mut value)?;
                        values.push(String::from_utf8(value)?);
                    }
                }
                _ => {}
            }
        }
    }

    /// Returns the ID of a snapshot that has exactly the transactions that commit before the returned
    /// LSN. The snapshot can be imported until this connection closes.
    pub async fn export_snapshot(&mut self) -> Result<(String, u64)> {
        let name = format!("pagefork_snapshot_{:016x}", rand::random::<u64>());
        self.run_slot_creation(&format!("{name} TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT")).await
    }

    /// Returns the position from which the slot has the changes.
    pub async fn create_slot(&mut self, name: &str) -> Result<u64> {
        Ok(self.run_slot_creation(&format!("{name} LOGICAL pgoutput NOEXPORT_SNAPSHOT")).await?.1)
    }

    pub async fn drop_slot(&mut self, name: &str) -> Result<()> {
        self.run_command(&format!("DROP_REPLICATION_SLOT {name}")).await.map(drop)
    }

    async fn run_slot_creation(&mut self, arguments: &str) -> Result<(String, u64)> {
        let values = self.run_command(&format!("CREATE_REPLICATION_SLOT {arguments}")).await?;
        let [_, lsn, snapshot_id, ..] = &values[..] else {
            return Err(anyhow!("CREATE_REPLICATION_SLOT returned {values:?}"));
        };
        let lsn: PgLsn = lsn.parse().map_err(|_| anyhow!("consistent_point={lsn:?} is no LSN"))?;
        Ok((snapshot_id.clone(), lsn.into()))
    }

    /// Streams the transactions that commit at or after `start_lsn`. The publication has the slot's name.
    pub async fn start_stream(mut self, slot_name: &str, start_lsn: u64) -> Result<ChangeStream> {
        self.run_command(&format!(
            "START_REPLICATION SLOT {slot_name} LOGICAL {} (proto_version '1', publication_names '{slot_name}')",
            PgLsn::from(start_lsn)
        ))
        .await?;
        let (sender, receiver) = mpsc::unbounded_channel();
        let confirmed_lsn = Arc::new(AtomicU64::new(start_lsn));
        let lsn = confirmed_lsn.clone();
        let task = tokio::spawn(async move {
            if let Err(error) = self.forward_messages(&sender, &lsn).await {
                drop(sender.send(Err(error)));
            }
        });
        Ok(ChangeStream { receiver, confirmed_lsn, _task: AbortOnDropHandle::new(task) })
    }

    /// Keeps sending status updates while the queue is full, because the server has a timeout for them.
    async fn forward_messages(
        &mut self,
        sender: &mpsc::UnboundedSender<QueuedMessage>,
        confirmed_lsn: &AtomicU64,
    ) -> Result<()> {
        let capacity = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        let mut timer = time::interval(STATUS_INTERVAL);
        let mut pending_body = None::<Bytes>;
        loop {
            let size = pending_body.as_ref().map_or(0, |body| body.len().min(MAX_QUEUED_BYTES));
            tokio::select! {
                _ = timer.tick() => {
                    // The written, flushed and applied positions, a time, and a request for a keepalive.
                    let positions = confirmed_lsn.load(Ordering::Relaxed).to_be_bytes().repeat(3);
                    self.send_message(b'd', &[&b"r"[..], &positions, &[0; 8], &[1]].concat()).await?;
                }
                message = self.receive_message(), if pending_body.is_none() => match message? {
                    (b'd', body) => pending_body = Some(body),
                    (b'c' | b'C', _) => {
                        return Err(anyhow!(io::Error::from(io::ErrorKind::UnexpectedEof)).context("the source has ended the stream"));
                    }
                    _ => {}
                },
                permit = capacity.clone().acquire_many_owned(size as u32), if pending_body.is_some() => {
                    let message = Message::parse_copy_data(pending_body.take().expect("it is present"))?;
                    drop(sender.send(Ok((message, permit?))));
                }
            }
        }
    }
}

type QueuedMessage = Result<(Message, OwnedSemaphorePermit)>;

pub struct ChangeStream {
    receiver: mpsc::UnboundedReceiver<QueuedMessage>,
    confirmed_lsn: Arc<AtomicU64>,
    _task: AbortOnDropHandle<()>,
}

impl ChangeStream {
    /// It is cancel safe.
    pub async fn receive_message(&mut self) -> Result<Message> {
        Ok(self.receiver.recv().await.context("the stream has already failed")??.0)
    }

    /// Lets the source discard the transactions that commit before `lsn`.
    pub fn confirm_position(&self, lsn: u64) {
        self.confirmed_lsn.store(lsn, Ordering::Relaxed);
    }
}
