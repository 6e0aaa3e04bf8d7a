//! Writes the usage since the previous export as one file of JSON lines.
//!
//! | Object | Content |
//! |---|---|
//! | `NUMBER.jsonl` | One [`UsageLine`] for each tenant. The numbers are consecutive from 1, with 10 digits |
//! | `state/NUMBER.json` | That export's [`Checkpoint`]. Only the last one is kept |
//!
//! Invariant: the creation of a checkpoint commits an export, and fails if its number exists. The file of lines is a
//! function of the checkpoint, so neither a kill nor a concurrent export omits or repeats any usage.

mod checkpoint;

use anyhow::{Context, Result};
use jiff::Timestamp;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, path::Path};
use pagefork_sdk::{ApiClient, PageOptions, UsageTotals};
use serde::Serialize;

use self::checkpoint::Checkpoint;
pub use self::checkpoint::UsageLine;

const STATE_DIRECTORY: &str = "state";

#[derive(Debug, Serialize)]
pub struct ExportReport {
    pub file: String,
    pub end: Timestamp,
    pub tenant_count: usize,
}

/// Returns `None` if another export has committed meanwhile. The next one then has the remaining usage.
pub async fn export_usage(
    client: &ApiClient,
    store: &dyn ObjectStore,
) -> Result<Option<ExportReport>> {
    // Totals that preceded the checkpoint would give an interval without usage.
    let previous = recover_last_export(store).await?;
    let end = Timestamp::now();
    commit_export(store, previous.advance(end, fetch_totals(client).await?)).await
}

async fn fetch_totals(client: &ApiClient) -> Result<Vec<UsageTotals>> {
    let (mut totals, mut options) = (Vec::new(), PageOptions::default());
    loop {
        let page = client.list_usage_totals(&options).await?;
        totals.extend(page.tenants);
        options.cursor = page.next_cursor;
        if options.cursor.is_none() {
            return Ok(totals);
        }
    }
}

fn format_checkpoint_path(number: u64) -> Path {
    format!("{STATE_DIRECTORY}/{number:010}.json").into()
}

async fn list_checkpoint_numbers(store: &dyn ObjectStore) -> Result<Vec<u64>> {
    let objects = store.list_with_delimiter(Some(&STATE_DIRECTORY.into())).await?.objects;
    let names = objects.iter().filter_map(|object| object.location.filename());
    Ok(names.filter_map(|name| name.strip_suffix(".json")?.parse().ok()).collect())
}

/// Returns the last checkpoint. Writes its file of lines if the export was interrupted.
async fn recover_last_export(store: &dyn ObjectStore) -> Result<Checkpoint> {
    let (numbers, path, bytes) = loop {
        let numbers = list_checkpoint_numbers(store).await?;
        let Some(&number) = numbers.iter().max() else { return Ok(Checkpoint::default()) };
        let path = format_checkpoint_path(number);
        match store.get(&path).await {
            Err(object_store::Error::NotFound { .. })
                if list_checkpoint_numbers(store).await?.iter().max() > Some(&number) => {}
            result => break (numbers, path, result?.bytes().await?),
        }
    };
    let checkpoint = serde_json::from_slice(&bytes)
        .with_context(|| format!("{path} is not a checkpoint of `pagefork usage export`"))?;
    // A reader may have removed the file of a complete export.
    if numbers.len() > 1 {
        complete_export(store, &checkpoint).await?;
    }
    Ok(checkpoint)
}

async fn commit_export(
    store: &dyn ObjectStore,
    checkpoint: Checkpoint,
) -> Result<Option<ExportReport>> {
    if checkpoint.number == 1 {
        // The predecessor of a checkpoint marks its export as incomplete.
        let bytes = serde_json::to_vec(&Checkpoint::default())?;
        create_object(store, &format_checkpoint_path(0), bytes).await?;
    }
    let path = format_checkpoint_path(checkpoint.number);
    // A paused export could otherwise take the number of a checkpoint that has since been deleted.
    if !create_object(store, &path, serde_json::to_vec(&checkpoint)?).await?
        || list_checkpoint_numbers(store).await?.iter().any(|&number| number > checkpoint.number)
    {
        return Ok(None);
    }
    complete_export(store, &checkpoint).await.map(Some)
}

async fn complete_export(store: &dyn ObjectStore, checkpoint: &Checkpoint) -> Result<ExportReport> {
    let (file, mut bytes) = (format!("{:010}.jsonl", checkpoint.number), Vec::new());
    for line in &checkpoint.lines {
        serde_json::to_writer(&mut bytes, line)?;
        bytes.push(b'\n');
    }
    create_object(store, &file.as_str().into(), bytes).await?;
    for number in list_checkpoint_numbers(store).await? {
        if number < checkpoint.number {
            match store.delete(&format_checkpoint_path(number)).await {
                Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
    Ok(ExportReport { file, end: checkpoint.end, tenant_count: checkpoint.lines.len() })
}

/// Returns false if the object exists.
async fn create_object(store: &dyn ObjectStore, path: &Path, bytes: Vec<u8>) -> Result<bool> {
    match store.put_opts(path, bytes.into(), PutMode::Create.into()).await {
        Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
        result => result.map(|_| true).with_context(|| format!("cannot write {path}")),
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::{checkpoint::tests::create_totals, *};

    async fn prepare_export(store: &InMemory, value: u128) -> Checkpoint {
        let previous = recover_last_export(store).await.unwrap();
        previous.advance(Timestamp::now(), vec![create_totals(1, value)])
    }

    /// Removes the files, as their reader may.
    async fn take_values(store: &InMemory) -> Vec<u128> {
        let mut values = Vec::new();
        for object in store.list_with_delimiter(None).await.unwrap().objects {
            let bytes = store.get(&object.location).await.unwrap().bytes().await.unwrap();
            values.push(serde_json::from_slice::<UsageLine>(&bytes).unwrap().counters["value"]);
            store.delete(&object.location).await.unwrap();
        }
        values
    }

    #[tokio::test]
    async fn complete_an_export_that_was_killed_after_its_checkpoint() {
        let store = InMemory::new();
        commit_export(&store, prepare_export(&store, 5).await).await.unwrap();
        assert_eq!(take_values(&store).await, [5]);
        let bytes = serde_json::to_vec(&prepare_export(&store, 7).await).unwrap();
        create_object(&store, &format_checkpoint_path(2), bytes).await.unwrap();
        assert!(take_values(&store).await.is_empty());
        commit_export(&store, prepare_export(&store, 10).await).await.unwrap();
        assert_eq!(take_values(&store).await, [2, 3]);
        assert_eq!(list_checkpoint_numbers(&store).await.unwrap(), [3]);
    }

    #[tokio::test]
    async fn discard_an_export_that_others_have_overtaken() {
        let store = InMemory::new();
        let paused_exports = [prepare_export(&store, 1).await, prepare_export(&store, 2).await];
        for (paused_export, value) in paused_exports.into_iter().zip([10, 30]) {
            commit_export(&store, prepare_export(&store, value).await).await.unwrap().unwrap();
            assert!(commit_export(&store, paused_export).await.unwrap().is_none());
        }
        commit_export(&store, prepare_export(&store, 60).await).await.unwrap();
        assert_eq!(take_values(&store).await, [10, 20, 30]);
    }
}
