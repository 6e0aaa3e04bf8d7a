//! An experiment: one thread replicates, syncs and applies a group's entries with raft-rs.
//!
//! `openraft` still elects the leader, and answers confirmations. The loop has fixed members, takes no
//! snapshots and cannot recover its WAL, so its cost is a lower bound.

use std::{
    collections::VecDeque,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use bytes::Bytes;
use pagefork_platform::{AlignedBuffer, DIRECT_IO_ALIGNMENT, IoMode};
use pagefork_protocol::define_request;
use pagefork_types::{Timestamp, codec};
use protobuf::Message as _;
use raft::{
    Config, RawNode,
    eraftpb::{Entry, Message},
    storage::MemStorage,
};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::{group::GroupState, raft_types::CommandBatch, state_machine::Application};

const WAL_BYTES: usize = 64 << 20;
const RETAINED_ENTRY_COUNT: u64 = 512;
const FOLLOWER_APPLY_INTERVAL: Duration = Duration::from_millis(45);

#[derive(Serialize, Deserialize)]
pub(crate) struct StepMessage(pub u32, pub Bytes);
define_request!(530, StepMessage => Vec<Bytes>);

pub(crate) enum Input {
    Proposal(CommandBatch, oneshot::Sender<()>),
    Request(Bytes, oneshot::Sender<Vec<Bytes>>),
    Response(Vec<Bytes>),
}

pub(crate) fn is_enabled<S>() -> bool {
    static IS_SET: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(|| std::env::var_os("RAFT_RS").is_some());
    *IS_SET && std::any::type_name::<S>().contains("Partition")
}

fn encode_message(message: &Message) -> Bytes {
    message.write_to_bytes().unwrap().into()
}

pub(crate) fn run_loop(
    group: &GroupState,
    application: Arc<dyn Application>,
    inputs: mpsc::Receiver<Input>,
) {
    let node = &group.node;
    let path = node.config.directory.join(format!("ring-{}", group.id));
    let file = node.environment.file_system.create_file(&path, IoMode::Direct).unwrap();
    file.write_all_at(&AlignedBuffer::new(WAL_BYTES), 0).unwrap();
    let (mut buffer, mut offset) = (AlignedBuffer::new(16 << 20), 0);
    let mut input = inputs.recv().ok();
    let mut addresses = group.list_members();
    addresses.sort();
    let id = addresses.iter().position(|it| *it == node.config.address).unwrap() as u64 + 1;
    let store =
        MemStorage::new_with_conf_state((Vec::from_iter(1..=addresses.len() as u64), vec![]));
    let config =
        Config { id, skip_bcast_commit: true, max_size_per_msg: 1 << 20, ..Config::default() };
    let mut raft =
        RawNode::new(&config, store.clone(), &slog::Logger::root(slog::Discard, slog::o!()))
            .unwrap();
    let is_leader = matches!(input, Some(Input::Proposal(..)));
    if is_leader {
        raft.campaign().unwrap();
    }
    let (response_sender, mut response_receiver) = tokio::sync::mpsc::unbounded_channel();
    let input_sender = group.loop_inputs.get().unwrap().clone();
    tokio::spawn(async move {
        use futures_util::StreamExt;
        let mut responses = futures_util::stream::FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(response) = response_receiver.recv() => responses.push(response),
                Some(Ok(messages)) = responses.next() => input_sender.send(Input::Response(messages)).unwrap(),
            }
        }
    });
    let (mut proposals, mut completions) = (Vec::new(), VecDeque::<oneshot::Sender<()>>::new());
    let (mut committed, mut apply_time) = (VecDeque::<Entry>::new(), Instant::now());
    loop {
        let mut responders = Vec::new();
        for input in input.take().into_iter().chain(inputs.try_iter()) {
            let messages = match input {
                Input::Proposal(batch, completion) => {
                    proposals.push(batch);
                    completions.push_back(completion);
                    continue;
                }
                Input::Request(message, responder) => {
                    responders.push(responder);
                    vec![message]
                }
                Input::Response(messages) => messages,
            };
            for message in messages {
                let _ = raft.step(Message::parse_from_carllerche_bytes(&message).unwrap());
            }
        }
        let mut replies = Vec::new();
        let mut send_messages = |messages: Vec<Message>| {
            for message in messages {
                let bytes = encode_message(&message);
                if is_leader {
                    let address = &addresses[message.to as usize - 1];
                    let _ = response_sender
                        .send(node.append_rpc.send_request(address, &StepMessage(group.id, bytes)));
                } else {
                    replies.push(bytes);
                }
            }
        };
        let apply_entry = |entry: Entry, completions: &mut VecDeque<oneshot::Sender<()>>| {
            if !entry.data.is_empty() {
                let (id, time): (u64, Timestamp) = codec::decode(&entry.context).unwrap();
                application.apply_batch(CommandBatch { id, time, commands: entry.data }).unwrap();
                completions.pop_front().map(|completion| completion.send(()));
            }
            if entry.index.is_multiple_of(64) && entry.index > RETAINED_ENTRY_COUNT {
                store.wl().compact(entry.index - RETAINED_ENTRY_COUNT).unwrap();
            }
        };
        loop {
            if raft.raft.state == raft::StateRole::Leader {
                for CommandBatch { id, time, commands } in proposals.drain(..) {
                    raft.propose(codec::encode(&(id, time)), commands.into()).unwrap();
                }
            }
            if !raft.has_ready() {
                break;
            }
            let mut ready = raft.ready();
            send_messages(ready.take_messages());
            committed.extend(ready.take_committed_entries());
            if is_leader {
                committed.drain(..).for_each(|entry| apply_entry(entry, &mut completions));
            }
            if !ready.entries().is_empty() {
                let mut end = 4;
                for entry in ready.entries() {
                    for part in [&entry.context, &entry.data] {
                        buffer[end..][..part.len()].copy_from_slice(part);
                        end += part.len();
                    }
                }
                let checksum = crc_fast::crc32_iscsi(&buffer[4..end]);
                buffer[..4].copy_from_slice(&checksum.to_le_bytes());
                let length = end.next_multiple_of(DIRECT_IO_ALIGNMENT);
                if offset + length > WAL_BYTES {
                    offset = 0;
                }
                file.write_all_at(&buffer[..length], offset as u64).unwrap();
                file.sync_data().unwrap();
                offset += length;
                store.wl().append(ready.entries()).unwrap();
            }
            if let Some(state) = ready.hs() {
                store.wl().set_hardstate(state.clone());
            }
            send_messages(ready.take_persisted_messages());
            let mut light_ready = raft.advance(ready);
            send_messages(light_ready.take_messages());
            committed.extend(light_ready.take_committed_entries());
            raft.advance_apply();
        }
        for responder in responders {
            let _ = responder.send(std::mem::take(&mut replies));
        }
        if is_leader || apply_time.elapsed() >= FOLLOWER_APPLY_INTERVAL + Duration::from_millis(id)
        {
            committed.drain(..).for_each(|entry| apply_entry(entry, &mut completions));
            apply_time = Instant::now();
        }
        input = inputs.recv().ok();
    }
}
