//! Converts the unlogged relations that an earlier release has stored into logged ones, without copying a page.
//!
//! After a clean shutdown, the files of the two kinds differ only by the init fork, which tells a recovery to
//! empty the relation. So the node removes the init forks before the start, and updates `pg_class` after it.
//!
//! Invariants:
//! - The first persist after that shutdown has both the removals and [`STATE_FILE_NAME`]. So an interrupted
//!   conversion keeps the rows, and the next start continues it.
//! - No process reads a relation before its update, because checkpoints skip the buffers of unlogged relations.
//!   No session starts before the conversion has ended, and the preloaded library stops autovacuum.

use pagefork_types::{Result, error};
use pagefork_volume::Volume;

use crate::{
    databases::{list_databases, run_with_open_databases},
    server::{Role, Server},
};

/// Absent on a branch of an earlier release, and empty once no relation is unlogged. In between, it has
/// the `max_page_lsn` of [`UnloggedConversion::CatalogsOutdated`].
const STATE_FILE_NAME: &str = "pagefork.conversion";
/// Unlike `ALTER TABLE ... SET LOGGED`, it needs no space, no order of foreign keys and no function of the tenant.
const UPDATE_CATALOG: &str = "UPDATE pg_class SET relpersistence = 'p' WHERE relpersistence = 'u'";

pub enum UnloggedConversion {
    /// The branch was not shut down cleanly, so its WAL can create init forks.
    RecoveryRequired,
    /// The init forks are removed.
    CatalogsOutdated {
        max_page_lsn: u64,
    },
    Complete,
}

impl UnloggedConversion {
    /// Precedes the server's start.
    pub async fn prepare_files(volume: &Volume) -> Result<Self> {
        let state = match volume.read_root_file(STATE_FILE_NAME).await? {
            Some(state) => state,
            None if !volume.is_shut_down() => return Ok(Self::RecoveryRequired),
            None => {
                let max_page_lsn = volume.remove_init_forks().await?;
                let state = max_page_lsn.map_or(Vec::new(), |lsn| lsn.to_le_bytes().into());
                volume.write_root_file(STATE_FILE_NAME, &state).await?;
                state
            }
        };
        Ok(match state.first_chunk() {
            Some(&bytes) => Self::CatalogsOutdated { max_page_lsn: u64::from_le_bytes(bytes) },
            None => Self::Complete,
        })
    }

    /// Precedes the first session. Fails with `HeadMoved` if the conversion needs a clean shutdown first; the
    /// login then starts another instance.
    pub async fn update_catalogs(self, server: &Server) -> Result<()> {
        let volume = &server.volume;
        match self {
            Self::Complete => Ok(()),
            Self::RecoveryRequired if volume.has_init_forks().await? => {
                volume.try_persist_files().await?;
                Err(error!(HeadMoved, "it restarts to convert unlogged tables into logged ones"))
            }
            Self::RecoveryRequired => volume.write_root_file(STATE_FILE_NAME, &[]).await,
            Self::CatalogsOutdated { max_page_lsn } => {
                tracing::info!(max_page_lsn, "converting a branch's unlogged relations");
                advance_redo_position(server, max_page_lsn).await?;
                let update_databases = async {
                    for database in list_databases(server).await? {
                        server.run_sql(Role::Admin, &database, UPDATE_CATALOG).await?;
                    }
                    Ok(())
                };
                run_with_open_databases(server, update_databases).await?;
                volume.write_root_file(STATE_FILE_NAME, &[]).await?;
                volume.persist_within_stop_limit().await
            }
        }
    }
}

/// An unlogged GiST index numbers its page versions with a counter, which can be ahead of the WAL. A page's
/// first change logs its image only if its LSN precedes the last checkpoint.
async fn advance_redo_position(server: &Server, min_position: u64) -> Result<()> {
    if server.volume.get_redo_position() > min_position {
        return Ok(());
    }
    // A switch has no effect in an empty segment.
    let sql = format!(
        "DO $$ BEGIN WHILE pg_current_wal_insert_lsn() - '0/0' <= {min_position} LOOP
            PERFORM pg_logical_emit_message(false, '', ''), pg_switch_wal();
        END LOOP; END $$; CHECKPOINT"
    );
    server.run_admin_sql(&sql).await.map(drop)
}
