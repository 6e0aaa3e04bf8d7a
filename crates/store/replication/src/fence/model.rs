//! An exhaustive search of a small Raft model with old disks and a membership change.
//!
//! A node is an address with one replica. A request and its response are one step, and a candidate or
//! leader keeps each response for the rest of its term, so any delay between two responses is covered. A
//! crashed or partitioned node is one that takes no step. The fence comes from [`compute_fence`], for
//! every majority that can respond. Collecting it and recording the generation are one step, which
//! may end after only the leader has recorded it.

use std::collections::{HashSet, VecDeque};

use openraft::BasicNode;

use super::{tests::create_status, *};
use crate::raft_types::create_log_id;

const MAX_NODE_COUNT: usize = 5;
const MAX_LOG_LENGTH: usize = 6;
/// Stands for `TERM_ENDING_GENERATION_STEP`. At most one verification is interrupted.
const MAX_GENERATION_STEP: u64 = 2;

/// One bit per node.
type NodeSet = u8;
/// A term and a log length.
type Position = (u8, u8);
type PerNode = [u8; MAX_NODE_COUNT];

/// The current rule, or that rule with one part replaced.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Current,
    /// A quorum of verified voters also yields a fence, and there are no generations.
    VerifiedQuorum,
    /// An erased replica looks like an empty disk.
    NoTombstones,
    /// The high-water mark alone decides whether a disk is current.
    NoGenerations,
    /// A voter stays verified through a restart that loses an unsynced generation.
    NoSuspension,
    /// A fence without every voter raises the generation by one, like any other.
    NoTermEnd,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Violation {
    LostCommit,
    TwoLeaders,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The node reboots with a copy of its disk from any earlier step, or with an empty disk.
    Rollback,
    /// The node moves to another machine at any step, and later returns to its first disk.
    Failback,
}

/// Node 0 leads term 1 at the start.
#[derive(Clone, Copy, Debug)]
struct Scenario {
    voters: NodeSet,
    target_voters: NodeSet,
    faulty_nodes: NodeSet,
    fault: Fault,
    /// The nodes that sync a generation only with a later change, and may restart before that.
    stalled_nodes: NodeSet,
    /// The nodes that may campaign.
    candidates: NodeSet,
    max_term: u8,
    /// A node may crash in its first verification, when only a leader has recorded its generation.
    has_interruptions: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Initial,
    Joint,
    Final,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    /// The term of each entry, and the membership from that entry on.
    entries: [(u8, Phase); MAX_LOG_LENGTH],
    length: u8,
}

impl Log {
    fn get_entries(&self) -> &[(u8, Phase)] {
        &self.entries[..self.length.into()]
    }

    fn get_position(&self) -> Position {
        (self.get_entries().last().map_or(0, |entry| entry.0), self.length)
    }

    fn get_phase(&self) -> Phase {
        self.get_entries().last().map_or(Phase::Initial, |entry| entry.1)
    }

    fn append_entry(&mut self, term: u8, phase: Phase) {
        self.entries[usize::from(self.length)] = (term, phase);
        self.length += 1;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// The node has voted in this term.
    term: u8,
    log: Log,
    generations: PerNode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Unverified,
    /// The node is verified once `fence` is zero.
    Follower {
        fence: Position,
    },
    Candidate {
        votes: NodeSet,
        generations: PerNode,
        entry_generations: PerNode,
    },
    Leader {
        matched_lengths: PerNode,
        committed_length: u8,
        generations: PerNode,
    },
    Erased {
        tombstone: Option<Position>,
    },
}

const VERIFIED_FOLLOWER: Role = Role::Follower { fence: (0, 0) };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    role: Role,
    old_disk: Option<Disk>,
    has_failed: bool,
    /// The durable state, if `disk` holds an unsynced generation.
    synced_disk: Option<Disk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; MAX_NODE_COUNT],
    /// The longest log that a leader has committed. Its last term is that leader's.
    committed_log: Log,
    /// One bit per term that has had a leader.
    elected_terms: u8,
}

fn has_node(nodes: NodeSet, index: usize) -> bool {
    nodes >> index & 1 == 1
}

fn list_nodes(nodes: NodeSet) -> impl Iterator<Item = usize> {
    (0..MAX_NODE_COUNT).filter(move |index| has_node(nodes, *index))
}

fn merge_into(generations: &mut PerNode, other: PerNode) {
    *generations = std::array::from_fn(|index| generations[index].max(other[index]));
}

type Step = Result<State, Violation>;

struct Model {
    scenario: Scenario,
    rule: Rule,
}

impl Model {
    fn get_all_nodes(&self) -> NodeSet {
        self.scenario.voters | self.scenario.target_voters
    }

    fn get_voter_sets(&self, phase: Phase) -> [NodeSet; 2] {
        match phase {
            Phase::Initial => [self.scenario.voters; 2],
            Phase::Joint => [self.scenario.voters, self.scenario.target_voters],
            Phase::Final => [self.scenario.target_voters; 2],
        }
    }

    fn is_quorum(&self, log: &Log, predicate: impl Fn(&usize) -> bool) -> bool {
        self.get_voter_sets(log.get_phase()).into_iter().all(|voters| {
            list_nodes(voters).filter(&predicate).count() > list_nodes(voters).count() / 2
        })
    }

    /// Returns the first violation that `is_sought` accepts, or else the number of reachable states.
    fn search_states(&self, is_sought: impl Fn(Violation) -> bool) -> Result<usize, Violation> {
        let mut log = Log::default();
        log.append_entry(1, Phase::Initial);
        let disk = Disk { term: 1, log, generations: PerNode::default() };
        let node = Node {
            disk,
            role: VERIFIED_FOLLOWER,
            old_disk: None,
            has_failed: false,
            synced_disk: None,
        };
        let mut state = State { nodes: [node; _], committed_log: log, elected_terms: 0 };
        state.nodes[0].role =
            Role::Leader { matched_lengths: [1; _], committed_length: 1, generations: [0; _] };
        let (mut visited_states, mut queue) = (HashSet::from([state]), VecDeque::from([state]));
        while let Some(state) = queue.pop_front() {
            for step in list_nodes(self.get_all_nodes()).flat_map(|it| self.list_steps(state, it)) {
                match step {
                    Ok(next) if next != state && visited_states.insert(next) => {
                        queue.push_back(next)
                    }
                    Err(violation) if is_sought(violation) => {
                        println!("{violation:?} after {state:?}");
                        return Err(violation);
                    }
                    _ => {}
                }
            }
        }
        Ok(visited_states.len())
    }

    fn list_steps(&self, state: State, index: usize) -> Vec<Step> {
        let (node, mut steps) = (state.nodes[index], Vec::new());
        let replace_node = |node| {
            let mut next = state;
            next.nodes[index] = node;
            Ok(next)
        };
        steps.extend(self.list_faults(node, index).into_iter().map(replace_node));
        let peers = list_nodes(self.get_all_nodes() & !(1 << index));
        let Disk { term, log, generations } = node.disk;
        if let Some(disk) = node.synced_disk.filter(|disk| (disk.term, disk.log) == (term, log)) {
            let role =
                if self.rule == Rule::NoSuspension { VERIFIED_FOLLOWER } else { Role::Unverified };
            steps.push(replace_node(Node { disk, role, synced_disk: None, ..node }));
        }
        match node.role {
            Role::Unverified => {
                let responder_sets = (1..=self.get_all_nodes()).filter(|it| {
                    has_node(*it, index) && it.count_ones() > self.scenario.voters.count_ones() / 2
                });
                let statuses = self.create_statuses(&state);
                let verify = |responders| self.verify_node(state, index, responders, &statuses);
                steps.extend(responder_sets.filter_map(verify).map(Ok));
                if self.scenario.has_interruptions {
                    let interrupt = |peer| Self::interrupt_verification(state, index, peer);
                    steps.extend(peers.filter_map(interrupt).map(Ok));
                }
            }
            Role::Candidate { .. } => {
                steps.extend(peers.map(|it| self.request_vote(state, index, it)))
            }
            Role::Leader { committed_length, .. } => {
                steps.extend(peers.map(|peer| self.replicate_log(state, index, peer)));
                let append_entry = |phase| {
                    let mut node = node;
                    node.disk.log.append_entry(term, phase);
                    replace_node(node)
                };
                // Without a change of voters, the joint entry stands for a command.
                match log.get_phase() {
                    _ if committed_length < log.length => {}
                    Phase::Initial => steps.push(append_entry(Phase::Joint)),
                    _ if self.scenario.voters == self.scenario.target_voters => {}
                    Phase::Joint => steps.push(append_entry(Phase::Final)),
                    Phase::Final => steps.extend(self.list_removals(state, &log)),
                }
            }
            Role::Follower { .. } | Role::Erased { .. } => {}
        }
        if matches!(node.role, VERIFIED_FOLLOWER | Role::Candidate { .. } | Role::Leader { .. })
            && term < self.scenario.max_term
            && has_node(self.scenario.candidates, index)
            && self.get_voter_sets(log.get_phase()).iter().any(|voters| has_node(*voters, index))
        {
            let role =
                Role::Candidate { votes: 1 << index, generations, entry_generations: generations };
            steps.push(replace_node(Node {
                disk: Disk { term: term + 1, ..node.disk },
                role,
                ..node
            }));
        }
        steps
    }

    fn list_faults(&self, node: Node, index: usize) -> Vec<Node> {
        if !has_node(self.scenario.faulty_nodes, index) || node.has_failed {
            return Vec::new();
        }
        let restart =
            |disk, role| Node { disk, role, old_disk: None, has_failed: true, synced_disk: None };
        let copied_node = Node { old_disk: Some(node.disk), ..node };
        match (self.scenario.fault, node.old_disk) {
            (_, None) if matches!(node.role, Role::Erased { .. }) => Vec::new(),
            (Fault::Rollback, None) => {
                vec![copied_node, restart(Disk::default(), Role::Erased { tombstone: None })]
            }
            (Fault::Rollback, Some(disk)) => vec![restart(disk, Role::Unverified)],
            (Fault::Failback, None) => vec![Node { role: Role::Unverified, ..copied_node }],
            (Fault::Failback, Some(disk)) => {
                vec![restart(disk, VERIFIED_FOLLOWER), restart(disk, Role::Unverified)]
            }
        }
    }

    fn list_removals(&self, state: State, log: &Log) -> impl Iterator<Item = Step> {
        let entry_index = log.get_entries().partition_point(|entry| entry.1 != Phase::Final);
        let tombstone = Some((log.entries[entry_index].0, entry_index as u8 + 1));
        list_nodes(self.scenario.voters & !self.scenario.target_voters).map(move |index| {
            let mut next = state;
            next.nodes[index].disk = Disk::default();
            next.nodes[index].role = Role::Erased { tombstone };
            Ok(next)
        })
    }

    /// Exchanges generations. If the receiver handles the request, returns its fence, and whether the
    /// sender counts the response.
    fn deliver_request(
        state: &mut State,
        sender: usize,
        receiver: usize,
    ) -> Option<(Position, bool)> {
        let (Role::Candidate { generations, .. } | Role::Leader { generations, .. }) =
            state.nodes[sender].role
        else {
            return None;
        };
        let fence = match state.nodes[receiver].role {
            Role::Unverified | Role::Erased { .. } => return None,
            Role::Follower { fence } => fence,
            Role::Candidate { .. } | Role::Leader { .. } => (0, 0),
        };
        let mut learn_generations = |index: usize, generations: PerNode| {
            let node = &mut state.nodes[index];
            if generations[index] > node.disk.generations[index] {
                (node.role, node.disk.generations[index]) = (Role::Unverified, generations[index]);
                return None;
            }
            merge_into(&mut node.disk.generations, generations);
            Some(node.disk.generations)
        };
        let merged_generations = learn_generations(receiver, generations)?;
        if merged_generations != generations {
            learn_generations(sender, merged_generations);
            return None;
        }
        Some((fence, state.nodes[sender].disk.generations[receiver] <= generations[receiver]))
    }

    fn request_vote(&self, mut state: State, index: usize, peer_index: usize) -> Step {
        let Some((fence, is_counted)) = Self::deliver_request(&mut state, index, peer_index) else {
            return Ok(state);
        };
        let [node, peer] = state.nodes.get_disjoint_mut([index, peer_index]).unwrap();
        let Role::Candidate { votes, entry_generations: generations, .. } = &mut node.role else {
            unreachable!()
        };
        let Disk { term, log, .. } = node.disk;
        if term <= peer.disk.term || log.get_position() < fence.max(peer.disk.log.get_position()) {
            return Ok(state);
        }
        (peer.disk.term, peer.role) = (term, Role::Follower { fence });
        *votes |= NodeSet::from(is_counted) << peer_index;
        if !self.is_quorum(&log, |voter| has_node(*votes, *voter)) {
            return Ok(state);
        }
        if state.elected_terms >> term & 1 == 1 {
            return Err(Violation::TwoLeaders);
        }
        state.elected_terms |= 1 << term;
        let generations = *generations;
        node.role = Role::Leader { matched_lengths: [0; _], committed_length: 0, generations };
        node.disk.log.append_entry(term, log.get_phase());
        check_leaders(state)
    }

    fn replicate_log(&self, mut state: State, index: usize, peer_index: usize) -> Step {
        let Some((fence, is_counted)) = Self::deliver_request(&mut state, index, peer_index) else {
            return Ok(state);
        };
        let [node, peer] = state.nodes.get_disjoint_mut([index, peer_index]).unwrap();
        let Role::Leader { matched_lengths, committed_length, .. } = &mut node.role else {
            unreachable!()
        };
        let Disk { term, log, .. } = node.disk;
        if term < peer.disk.term {
            return Ok(state);
        }
        (peer.disk.term, peer.disk.log) = (term, log);
        peer.role =
            if log.get_position() < fence { Role::Follower { fence } } else { VERIFIED_FOLLOWER };
        if is_counted {
            matched_lengths[peer_index] = log.length;
        }
        if self.is_quorum(&log, |&voter| voter == index || matched_lengths[voter] == log.length) {
            (*committed_length, *matched_lengths) = (log.length, [log.length; _]);
            if log.get_entries().starts_with(state.committed_log.get_entries()) {
                state.committed_log = log;
            } else if !state.committed_log.get_entries().starts_with(log.get_entries()) {
                return Err(Violation::LostCommit);
            }
        }
        check_leaders(state)
    }

    fn create_statuses(&self, state: &State) -> Vec<ReplicaStatus> {
        let convert_position = |(term, length): Position| create_log_id(term.into(), length.into());
        let create_node_status = |index: usize| {
            let Node { disk, role, .. } = state.nodes[index];
            if let Role::Erased { tombstone } = role {
                let tombstone = tombstone.filter(|_| self.rule != Rule::NoTombstones);
                return ReplicaStatus {
                    tombstone: tombstone.map(convert_position),
                    ..create_status(ReplicaId::MAX)
                };
            }
            let list_ids = |nodes| list_nodes(nodes).map(|index| index as ReplicaId);
            let voter_sets = self.get_voter_sets(disk.log.get_phase());
            let nodes: BTreeMap<_, _> =
                list_ids(self.get_all_nodes()).map(|id| (id, BasicNode::new(id))).collect();
            let voter_sets = voter_sets.map(|voters| list_ids(voters).collect());
            let is_unverified =
                matches!(role, Role::Unverified | Role::Follower { fence: (1.., _) });
            ReplicaStatus {
                trust: if is_unverified { Trust::Unverified } else { Trust::Verified },
                generations: (0..).zip(disk.generations.map(u64::from)).collect(),
                term: disk.term.into(),
                last_log_id: Some(convert_position(disk.log.get_position())),
                membership: Some(Membership::new(voter_sets.into(), nodes).unwrap()),
                is_leader: matches!(role, Role::Leader { committed_length: 1.., .. }),
                ..create_status(index as ReplicaId)
            }
        };
        list_nodes(self.get_all_nodes()).map(create_node_status).collect()
    }

    fn interrupt_verification(
        mut state: State,
        index: usize,
        leader_index: usize,
    ) -> Option<State> {
        let is_first = state.nodes.iter().all(|node| node.disk.generations[index] == 0);
        let leader = &mut state.nodes[leader_index];
        let Role::Leader { generations, .. } = &mut leader.role else { return None };
        (generations[index], leader.disk.generations[index]) = (1, 1);
        is_first.then_some(state)
    }

    fn verify_node(
        &self,
        mut state: State,
        index: usize,
        responders: NodeSet,
        statuses: &[ReplicaStatus],
    ) -> Option<State> {
        let statuses: Statuses =
            list_nodes(responders).map(|it| (it.to_string(), statuses[it].clone())).collect();
        let fence = if self.rule == Rule::VerifiedQuorum && has_verified_quorum(&statuses) {
            combine_statuses(&statuses, find_latest_membership(&statuses)?)
        } else {
            compute_fence(index as ReplicaId, &statuses).ok()?
        };
        if !matches!(self.rule, Rule::VerifiedQuorum | Rule::NoGenerations) {
            let mut generations: PerNode =
                std::array::from_fn(|it| fence.generations.get_generation(it as ReplicaId) as u8);
            generations[index] += match self.rule {
                Rule::NoTermEnd => 1,
                _ => fence.generation_step.min(MAX_GENERATION_STEP) as u8,
            };
            state.nodes[index].disk.generations = generations;
            let is_stalled =
                |id| id != index as ReplicaId && has_node(self.scenario.stalled_nodes, id as usize);
            let has_synced_quorum = is_quorum(&fence.membership, |id| {
                fence.voters.contains_key(&id) && !is_stalled(id)
            });
            for &voter_id in fence.voters.keys() {
                let voter = &mut state.nodes[voter_id as usize];
                if has_synced_quorum && is_stalled(voter_id) {
                    let is_current =
                        |disk: &Disk| (disk.term, disk.log) == (voter.disk.term, voter.disk.log);
                    voter.synced_disk = voter.synced_disk.filter(is_current).or(Some(voter.disk));
                } else {
                    voter.synced_disk = None;
                }
                voter.disk.generations[index] = generations[index];
                if let Role::Leader { generations: term_generations, .. }
                | Role::Candidate { entry_generations: term_generations, .. } = &mut voter.role
                    && term_generations[index] + 1 == generations[index]
                {
                    term_generations[index] = generations[index];
                }
            }
        }
        let node = &mut state.nodes[index];
        node.disk.term = fence.term as u8;
        let fence =
            fence.last_log_id.map_or((0, 0), |id| (id.leader_id.term as u8, id.index as u8));
        let has_caught_up = node.disk.log.get_position() >= fence;
        node.role = if has_caught_up { VERIFIED_FOLLOWER } else { Role::Follower { fence } };
        Some(state)
    }
}

/// A leader must hold every entry that was committed in an earlier term.
fn check_leaders(state: State) -> Step {
    let lacks_commit = |node: &Node| {
        matches!(node.role, Role::Leader { .. })
            && node.disk.term > state.committed_log.get_position().0
            && !node.disk.log.get_entries().starts_with(state.committed_log.get_entries())
    };
    if state.nodes.iter().any(lacks_commit) { Err(Violation::LostCommit) } else { Ok(state) }
}

/// Node 3 replaces the follower 2.
const THREE_VOTERS: Scenario = Scenario {
    voters: 0b0111,
    target_voters: 0b1011,
    faulty_nodes: 0b0001,
    fault: Fault::Rollback,
    stalled_nodes: 0,
    candidates: 0b1111,
    max_term: 2,
    has_interruptions: false,
};
/// Node 3 replaces the leader.
const REMOVED_LEADER: Scenario =
    Scenario { target_voters: 0b1110, faulty_nodes: 0b0010, ..THREE_VOTERS };
const FIVE_VOTERS: Scenario = Scenario {
    voters: 0b11111,
    target_voters: 0b11111,
    faulty_nodes: 0b00010,
    candidates: 0b11000,
    ..THREE_VOTERS
};

fn assert_safety(scenario: Scenario) {
    let result = Model { scenario, rule: Rule::Current }.search_states(|_| true);
    println!("{scenario:?}: state_count={result:?}");
    assert!(result.is_ok(), "{result:?} in {scenario:?}");
}

fn assert_safety_with_any_faulty_node(scenario: Scenario) {
    for fault in [Fault::Rollback, Fault::Failback] {
        for index in list_nodes(scenario.voters | scenario.target_voters) {
            assert_safety(Scenario { faulty_nodes: 1 << index, fault, ..scenario });
        }
    }
}

#[test]
fn stay_safe_with_one_old_disk_while_a_follower_is_replaced() {
    assert_safety_with_any_faulty_node(THREE_VOTERS);
}

#[test]
fn stay_safe_with_one_old_disk_while_the_leader_is_replaced() {
    assert_safety_with_any_faulty_node(REMOVED_LEADER);
}

#[test]
fn stay_safe_with_one_old_disk_while_two_followers_are_replaced() {
    assert_safety(Scenario { target_voters: 0b11001, ..THREE_VOTERS });
}

#[test]
fn stay_safe_with_two_old_disks_among_five_voters() {
    assert_safety(Scenario { faulty_nodes: 0b00011, ..FIVE_VOTERS });
}

#[test]
fn stay_safe_with_an_interrupted_verification_among_five_voters() {
    for fault in [Fault::Rollback, Fault::Failback] {
        assert_safety(Scenario {
            has_interruptions: true,
            fault,
            candidates: 0b01000,
            ..FIVE_VOTERS
        });
    }
}

#[test]
fn stay_safe_with_a_failback_during_two_elections() {
    assert_safety(Scenario {
        fault: Fault::Failback,
        max_term: 3,
        candidates: 0b0110,
        ..REMOVED_LEADER
    });
}

#[test]
fn stay_safe_when_a_stalled_voter_forgets_a_generation() {
    for scenario in [THREE_VOTERS, REMOVED_LEADER] {
        for (faulty_nodes, stalled_nodes) in [(0b001, 0b010), (0b010, 0b001), (0b010, 0b100)] {
            for fault in [Fault::Rollback, Fault::Failback] {
                assert_safety(Scenario { faulty_nodes, stalled_nodes, fault, ..scenario });
            }
        }
    }
}

#[test]
#[ignore = "searches millions of states"]
fn stay_safe_in_larger_scenarios() {
    assert_safety(Scenario { max_term: 3, ..REMOVED_LEADER });
    assert_safety(Scenario {
        fault: Fault::Failback,
        faulty_nodes: 0b00110,
        candidates: 0b01000,
        ..FIVE_VOTERS
    });
}

#[test]
fn find_the_violations_of_each_weaker_rule() {
    use Violation::{LostCommit, TwoLeaders};
    for (rule, scenario, expected) in [
        (Rule::VerifiedQuorum, FIVE_VOTERS, LostCommit),
        (Rule::VerifiedQuorum, FIVE_VOTERS, TwoLeaders),
        (Rule::NoTermEnd, Scenario { has_interruptions: true, ..FIVE_VOTERS }, LostCommit),
        (Rule::NoTombstones, THREE_VOTERS, LostCommit),
        (
            Rule::NoGenerations,
            Scenario { fault: Fault::Failback, faulty_nodes: 0b10, ..THREE_VOTERS },
            LostCommit,
        ),
        (Rule::NoGenerations, REMOVED_LEADER, LostCommit),
        (
            Rule::NoSuspension,
            Scenario {
                fault: Fault::Failback,
                faulty_nodes: 0b10,
                stalled_nodes: 0b100,
                ..THREE_VOTERS
            },
            LostCommit,
        ),
    ] {
        let result = Model { scenario, rule }.search_states(|violation| violation == expected);
        assert_eq!(result, Err(expected), "{rule:?} in {scenario:?}");
    }
}
