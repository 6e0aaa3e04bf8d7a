//! The column types of a simple query. The driver discards them, and its `prepare` would create named
//! statements in the session, with which a script's `PREPARE` and `DISCARD` conflict.

use std::{io, sync::Arc};

use bytes::Buf;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_postgres::{
    Client, NoTls,
    config::{Host, SslMode},
    error::DbError,
    types::Type,
};
use tokio_util::{either::Either, io::InspectReader};

use crate::{ApiClient, postgres::run_connection};

const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f];
const HEADER_BYTES: usize = 5;
const ROW_DESCRIPTION_TAG: u8 = b'T';

/// Retains the last `RowDescription` message that a connection has received.
#[derive(Clone, Default)]
pub struct ColumnTypeRecorder(Arc<Mutex<MessageScan>>);

#[derive(Default)]
struct MessageScan {
    header: Vec<u8>,
    remaining_body_bytes: usize,
    row_description: Vec<u8>,
}

impl MessageScan {
    fn add_input(&mut self, mut input: &[u8]) {
        while !input.is_empty() {
            if self.remaining_body_bytes > 0 {
                let body;
                (body, input) = input.split_at(self.remaining_body_bytes.min(input.len()));
                self.remaining_body_bytes -= body.len();
                if self.header[0] == ROW_DESCRIPTION_TAG {
                    self.row_description.extend_from_slice(body);
                }
                continue;
            }
            if self.header.len() == HEADER_BYTES {
                self.header.clear();
            }
            self.header.push(input.get_u8());
            if let Ok(length) = (&self.header[1..]).try_get_u32() {
                self.remaining_body_bytes = (length as usize).saturating_sub(size_of::<u32>());
                if self.header[0] == ROW_DESCRIPTION_TAG {
                    self.row_description.clear();
                }
            }
        }
    }
}

impl ColumnTypeRecorder {
    /// Returns `None` for a type that is not built in.
    pub fn list_column_types(&self) -> Vec<Option<Type>> {
        let scan = self.0.lock();
        let mut fields = scan.row_description.get(size_of::<u16>()..).unwrap_or_default();
        // A field is a name with its NUL, and 18 bytes, which have the type's OID at offset 6.
        let take_type = || {
            let name_bytes = fields.iter().position(|&byte| byte == 0)? + 1;
            let attributes;
            (attributes, fields) = fields[name_bytes..].split_at_checked(18)?;
            Some(Type::from_oid((&attributes[6..]).get_u32()))
        };
        std::iter::from_fn(take_type).collect()
    }
}

impl ApiClient {
    /// Like [`Self::connect_postgres_with_notices`]. It negotiates TLS itself, because the recorder needs plaintext.
    pub async fn connect_postgres_with_column_types(
        &self,
        url: &str,
        handle_notice: impl FnMut(DbError) + Send + 'static,
    ) -> io::Result<(Client, ColumnTypeRecorder)> {
        let mut config = self.parse_postgres_config(url).map_err(io::Error::other)?;
        let ([Host::Tcp(host)], &[port]) = (config.get_hosts(), config.get_ports()) else {
            return Err(io::Error::other(format!("url={url} must have one host and port")));
        };
        let mut stream = TcpStream::connect((host.as_str(), port)).await?;
        stream.set_nodelay(true)?;
        let stream = match self.get_tls_connector() {
            None => Either::Left(stream),
            Some(connector) => {
                let name = ServerName::try_from(host.clone()).map_err(io::Error::other)?;
                stream.write_all(&SSL_REQUEST).await?;
                if stream.read_u8().await? != b'S' {
                    return Err(io::Error::other("the server does not support TLS"));
                }
                config.ssl_mode(SslMode::Disable);
                Either::Right(connector.connect(name, stream).await?)
            }
        };
        let recorder = ColumnTypeRecorder::default();
        let scan = recorder.0.clone();
        let stream = InspectReader::new(stream, move |input| scan.lock().add_input(input));
        let (client, connection) =
            config.connect_raw(stream, NoTls).await.map_err(io::Error::other)?;
        tokio::spawn(run_connection(connection, handle_notice));
        Ok((client, recorder))
    }
}
