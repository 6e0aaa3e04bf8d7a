use pagefork_sdk::{MAX_LIST_LIMIT, PageOptions, Result};

/// Returns the first `limit` entries. `fetch_page` returns one page and its `next_cursor`.
pub async fn collect_pages<T>(
    limit: u32,
    fetch_page: impl AsyncFn(PageOptions) -> Result<(Vec<T>, Option<String>)>,
) -> Result<Vec<T>> {
    let (mut entries, mut cursor) = (Vec::new(), None);
    while entries.len() < limit as usize {
        let limit = Some(MAX_LIST_LIMIT.min(limit - entries.len() as u32));
        let (page, next_cursor) = fetch_page(PageOptions { limit, cursor }).await?;
        entries.extend(page);
        cursor = next_cursor;
        if cursor.is_none() {
            break;
        }
    }
    Ok(entries)
}
