//! Keyset paging. A cursor is the name and ID of the last entry of a page, encoded so that it needs
//! no escaping in a URL. Changes between pages never repeat or skip an entry that stays.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use pagefork_api::{ListOptions, MAX_LIST_LIMIT};
use pagefork_types::{Result, codec, ensure, error};
use serde::{Serialize, de::DeserializeOwned};
use tower_http::compression::{CompressionLayer, CompressionLevel};

/// The maximum `limit` of a list of tenants or branches, whose pages are fetched one after another.
const MAX_NAME_LIST_LIMIT: u32 = 5000;

/// Compresses a page for a client that sends `Accept-Encoding`. See journal/decisions/console.md.
pub(super) fn create_compression_layer() -> CompressionLayer {
    CompressionLayer::new().quality(CompressionLevel::Fastest)
}

pub(super) fn encode_cursor(value: &impl Serialize) -> String {
    URL_SAFE_NO_PAD.encode(codec::encode(value))
}

pub(super) fn decode_cursor<T: DeserializeOwned>(cursor: &str) -> Result<T> {
    (URL_SAFE_NO_PAD.decode(cursor).ok().and_then(|bytes| codec::decode(&bytes).ok()))
        .ok_or_else(|| error!(InvalidArgument, "cursor must be a response's next_cursor"))
}

pub(super) struct PageRequest {
    pub after: Option<(String, u64)>,
    limit: u32,
}

impl PageRequest {
    pub fn parse(options: &ListOptions) -> Result<Self> {
        Self::with_max_limit(options.limit, options.cursor.as_deref(), MAX_NAME_LIST_LIMIT)
    }

    pub fn new(limit: Option<u32>, cursor: Option<&str>) -> Result<Self> {
        Self::with_max_limit(limit, cursor, MAX_LIST_LIMIT)
    }

    fn with_max_limit(limit: Option<u32>, cursor: Option<&str>, max_limit: u32) -> Result<Self> {
        let limit = limit.unwrap_or(MAX_LIST_LIMIT);
        ensure!(
            (1..=max_limit).contains(&limit),
            InvalidArgument,
            "limit={limit} must be from 1 to {max_limit}"
        );
        let cursor = cursor.filter(|cursor| !cursor.is_empty());
        Ok(Self { after: cursor.map(decode_cursor).transpose()?, limit })
    }

    /// One more than a page holds, which shows whether another page follows.
    pub fn get_fetch_limit(&self) -> u32 {
        self.limit + 1
    }

    /// Cuts `entries` to one page, and returns the cursor of the next.
    pub fn truncate_to_page<T>(
        &self,
        entries: &mut Vec<T>,
        get_key: fn(&T) -> (&str, u64),
    ) -> Option<String> {
        let has_next_page = entries.len() > self.limit as usize;
        entries.truncate(self.limit as usize);
        let last_entry = entries.last().filter(|_| has_next_page)?;
        Some(encode_cursor(&get_key(last_entry)))
    }
}
