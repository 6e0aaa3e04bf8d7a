//! The PostgreSQL sessions that stay open between operations.

use parking_lot::Mutex;
use tokio_postgres::Client;

const MAX_IDLE_SESSIONS_PER_NODE: usize = 2;

/// The open sessions of one branch, each with the index of its query node. They outlive faults, so a
/// node that has lost the branch still gets requests for it.
#[derive(Default)]
pub struct IdleSessions(Mutex<Vec<(usize, Client)>>);

impl IdleSessions {
    pub fn take_session(&self, url_index: usize) -> Option<Client> {
        let mut sessions = self.0.lock();
        sessions.retain(|(_, client)| !client.is_closed());
        let index = sessions.iter().position(|(index, _)| *index == url_index)?;
        Some(sessions.remove(index).1)
    }

    pub fn return_session(&self, url_index: usize, client: Client) {
        let mut sessions = self.0.lock();
        if sessions.iter().filter(|it| it.0 == url_index).count() < MAX_IDLE_SESSIONS_PER_NODE {
            sessions.push((url_index, client));
        }
    }
}
