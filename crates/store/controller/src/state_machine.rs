//! Connects the deterministic state to replication, and notifies the tasks that wait for changes.

use std::sync::Arc;

use pagefork_membership::SharedBootstrapId;
use pagefork_protocol::cluster::ClusterMap;
use pagefork_replication::StateMachine;
use pagefork_types::{Result, Timestamp, codec};
use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::watch;

use crate::state::{Command, ControllerState};

/// The size of an audit event, and of a command with a tenant name or a node descriptor.
const APPROXIMATE_COMMAND_BYTES: usize = 256;

pub(crate) struct ControllerStateMachine {
    state: RwLock<ControllerState>,
    bootstrap_id: SharedBootstrapId,
    map_sender: watch::Sender<Arc<ClusterMap>>,
    members_sender: watch::Sender<Vec<String>>,
    directory_version_sender: watch::Sender<u64>,
    entry_sender: watch::Sender<()>,
}

impl ControllerStateMachine {
    /// `initial_members` replicate the controller until the state names its members.
    pub fn new(initial_members: Vec<String>, bootstrap_id: SharedBootstrapId) -> Self {
        Self {
            state: RwLock::default(),
            bootstrap_id,
            map_sender: watch::Sender::default(),
            members_sender: watch::Sender::new(initial_members),
            directory_version_sender: watch::Sender::default(),
            entry_sender: watch::Sender::default(),
        }
    }

    pub fn read_state(&self) -> RwLockReadGuard<'_, ControllerState> {
        self.state.read()
    }

    pub fn subscribe_to_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.map_sender.subscribe()
    }

    pub fn subscribe_to_members(&self) -> watch::Receiver<Vec<String>> {
        self.members_sender.subscribe()
    }

    pub fn subscribe_to_directory_version(&self) -> watch::Receiver<u64> {
        self.directory_version_sender.subscribe()
    }

    /// Evaluates `read` now and after each applied entry, until it returns a value.
    pub async fn wait_for_state<T>(&self, read: impl Fn(&ControllerState) -> Option<T>) -> T {
        let mut entries = self.entry_sender.subscribe();
        loop {
            if let Some(value) = read(&self.read_state()) {
                return value;
            }
            entries.changed().await.expect("self holds the sender");
        }
    }

    fn publish_changes(&self) {
        let membership = self.read_state().membership.clone();
        if membership.get_map().version != self.map_sender.borrow().version {
            if let Err(error) = self.bootstrap_id.adopt_id(membership.get_map().bootstrap_id) {
                tracing::error!(%error, "the controller's log belongs to another cluster");
            }
            self.map_sender.send_replace(membership.get_map().clone());
        }
        if let Some(settings) = membership.get_settings()
            && settings.controller_addresses != *self.members_sender.borrow()
        {
            self.members_sender.send_replace(settings.controller_addresses.clone());
        }
        let version = self.read_state().directory.name_changes.get_listed_version();
        self.directory_version_sender
            .send_if_modified(|current| std::mem::replace(current, version) != version);
        self.entry_sender.send_replace(());
    }
}

impl StateMachine for ControllerStateMachine {
    type Command = Command;
    type Output = Result<()>;
    type Snapshot = ControllerState;
    const FORMAT_VERSION: u32 = 9;

    fn decode_older_snapshot(format_version: u32, bytes: &[u8]) -> Result<ControllerState> {
        match format_version {
            3.. => codec::decode_version(bytes, format_version),
            2 => ControllerState::decode_version_2_snapshot(bytes),
            _ => ControllerState::decode_legacy_snapshot(bytes),
        }
    }

    fn get_command_size(command: &Command) -> usize {
        match command {
            Command::AppendAuditEvents(batch) => batch.events.len() * APPROXIMATE_COMMAND_BYTES,
            Command::ApplyOnce { command, .. } => Self::get_command_size(command),
            _ => APPROXIMATE_COMMAND_BYTES,
        }
    }

    fn apply_commands(&self, time: Timestamp, commands: Vec<Command>) -> Vec<Result<()>> {
        let outputs = self.state.write().apply_entry(time, commands);
        self.publish_changes();
        outputs
    }

    fn handle_forced_recovery(&self, time: Timestamp) {
        self.state.write().membership.skip_lost_partition_ids(time);
        self.handle_legacy_forced_recovery(time);
    }

    fn handle_legacy_forced_recovery(&self, time: Timestamp) {
        self.state.write().skip_lost_identifiers(time);
        self.publish_changes();
    }

    fn capture_snapshot(&self) -> ControllerState {
        self.read_state().clone()
    }

    fn restore_snapshot(&self, snapshot: ControllerState) {
        *self.state.write() = snapshot;
        self.publish_changes();
    }
}
