//! The kinds of workload operations, and their default weights.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Read,
    HoldSnapshot,
    ReadHeldSnapshot,
    Commit,
    CommitRepeatedly,
    CommitOnHeldSnapshot,
    CommitInGroups,
    Fork,
    ForkChain,
    UpdateBranch,
    ResetBranch,
    DeleteBranch,
    RestoreBranch,
    ChangeTokens,
    ChangeTenant,
    MoveTenant,
    ReplaceClient,
}

/// The relative frequencies of the operations, before each scenario scales them.
pub const OPERATION_WEIGHTS: [(Operation, u32); 17] = [
    (Operation::Read, 300),
    (Operation::HoldSnapshot, 10),
    (Operation::ReadHeldSnapshot, 40),
    (Operation::Commit, 250),
    (Operation::CommitRepeatedly, 10),
    (Operation::CommitOnHeldSnapshot, 5),
    (Operation::CommitInGroups, 20),
    (Operation::Fork, 80),
    (Operation::ForkChain, 2),
    (Operation::UpdateBranch, 15),
    (Operation::ResetBranch, 20),
    (Operation::DeleteBranch, 40),
    (Operation::RestoreBranch, 20),
    (Operation::ChangeTokens, 10),
    (Operation::ChangeTenant, 2),
    (Operation::MoveTenant, 15),
    (Operation::ReplaceClient, 3),
];
