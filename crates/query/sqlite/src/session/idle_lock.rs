//! Lets an idle write transaction give up the branch lock and keep its writes. This is safe because
//! the lock only orders writers: the log refuses a commit whose snapshot is no longer the head.

use rusqlite::ffi;

use super::{Session, TransactionEvent};
use crate::{SqlResult, database_file::convert_lock_error};

impl Session {
    /// Lets other writers proceed. If one commits, this session's transaction cannot.
    pub fn release_lock(&mut self) {
        if let Some(connection) = &self.connection {
            connection.get_context().release_lock();
        }
        self.publish_lock(false);
        self.apply_event(TransactionEvent::ReleaseLock);
    }

    /// Undoes [`Self::release_lock`], waiting up to the busy timeout. Returns `false` if another
    /// writer has committed meanwhile.
    pub async fn restore_lock(&mut self) -> SqlResult<bool> {
        let Some(info) = (self.connection.as_ref())
            .filter(|connection| connection.get_transaction_state() == ffi::SQLITE_TXN_WRITE)
            .and_then(|connection| {
                let transaction = connection.get_transaction()?;
                transaction.write_access.as_ref()?.lock.is_none().then(|| *transaction.get_info())
            })
        else {
            self.apply_event(TransactionEvent::RestoreLock);
            return Ok(true);
        };
        let request =
            self.engine.0.client.lock_same_branch(&self.branch, &info, self.get_busy_timeout());
        let (head, lock) =
            self.interrupt.run_until_requested(request).await?.map_err(convert_lock_error)?;
        let is_head = head.get_info().lsn == info.lsn;
        if let Some(connection) = self.connection.as_ref().filter(|_| is_head)
            && let Some(mut transaction) = connection.get_transaction()
            && let Some(access) = &mut transaction.write_access
        {
            access.lock = Some(lock);
        }
        self.apply_event(TransactionEvent::RestoreLock);
        Ok(is_head)
    }
}
