//! A release whose state machine has a later `FORMAT_VERSION` opens the data of its predecessor.

use pagefork_replication::StateMachine;
use pagefork_types::{Result, Timestamp, codec};

use crate::cluster::{NumberList, run_seeds};

/// The snapshot has a field before the numbers.
#[derive(Default)]
struct UpgradedList(NumberList);

impl StateMachine for UpgradedList {
    type Command = <NumberList as StateMachine>::Command;
    type Output = usize;
    type Snapshot = (String, Vec<u64>);
    const FORMAT_VERSION: u32 = 2;

    fn decode_older_snapshot(format_version: u32, bytes: &[u8]) -> Result<Self::Snapshot> {
        assert_eq!(format_version, NumberList::FORMAT_VERSION);
        Ok((String::new(), codec::decode(bytes)?))
    }

    fn get_command_size(command: &Self::Command) -> usize {
        NumberList::get_command_size(command)
    }

    fn apply_commands(&self, time: Timestamp, commands: Vec<Self::Command>) -> Vec<usize> {
        self.0.apply_commands(time, commands)
    }

    fn handle_forced_recovery(&self, _time: Timestamp) {}

    fn capture_snapshot(&self) -> Self::Snapshot {
        ("label".to_owned(), self.0.capture_snapshot())
    }

    fn restore_snapshot(&self, (_, numbers): Self::Snapshot) {
        self.0.restore_snapshot(numbers);
    }
}

#[test]
fn load_and_transfer_an_older_snapshot_and_refuse_a_downgrade() {
    run_seeds(2, (3, 3), async |cluster, _| {
        cluster.start_with_commits(400).await;
        assert!(cluster.nodes.iter().all(|node| !node.list_files("snapshot-").is_empty()));
        let expected_numbers = cluster.nodes[0].get_list().capture_snapshot();
        cluster.nodes.iter().for_each(|node| node.host.crash_process());
        cluster.nodes[2].wipe_directory();
        let mut lists = Vec::new();
        for index in 0..3 {
            lists.push(cluster.start_process::<UpgradedList>(index).await.unwrap().remove(0).1);
        }
        let have_all_numbers =
            |_: &_| lists.iter().all(|list| list.0.capture_snapshot() == expected_numbers);
        cluster.wait_until("every node has the numbers", have_all_numbers).await;

        cluster.nodes[0].host.crash_process();
        let error = cluster.start_process::<NumberList>(0).await.map(drop).unwrap_err();
        assert!(error.message.contains("format version 2, expected at most 1"), "{error}");
    });
}
