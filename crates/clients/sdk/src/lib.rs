//! A client of the public HTTP API: REST and Hrana 3.
//!
//! Invariant: a request that may have reached the server is never sent again. The caller decides,
//! with [`ApiError::may_be_applied`] and [`ApiClient::with_idempotency_key`].

mod administration;
mod client;
mod connection;
mod cursor;
mod error;
mod hrana;
mod postgres;
mod postgres_column_types;
mod rest;
mod stream;
mod transfer;
mod value;

pub use client::{ApiClient, RawResponse, parse_json_body};
pub use connection::{LocalTransport, create_tls_config};
pub use cursor::{Cursor, CursorEntry};
pub use error::{ApiError, Result, SqlError};
pub use hrana::{
    Batch, BatchCondition, BatchStep, Column, EncodedPipelineResponse, Statement, StatementResult,
    StreamRequest, StreamResponse,
};
pub use http::{self, Method, StatusCode};
pub use pagefork_api::*;
pub use postgres::is_postgres_url;
pub use postgres_column_types::ColumnTypeRecorder;
pub use stream::{PipelineRequest, PipelineResponse, SqlStream};
pub use transfer::DatabaseExport;
pub use value::Value;
