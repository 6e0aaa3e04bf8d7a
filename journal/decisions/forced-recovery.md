# The recovery override without a timer

## Problem

A survivor forced recovery once it had ranked first among the reachable members for 3 s. With two survivors of five, and the first-ranked one paused
for 12 s just before it acted, both forced recovery. About 40% of the commits that were acknowledged afterwards vanished, in 3 of 3 runs. A survivor
cannot tell a paused peer from a lost one, so no timeout fixes this. Only the operator knows which nodes are gone.

## Options

All but the last were rejected by reasoning.

| Option | Verdict |
|---|---|
| Name one survivor, which forces every group unconditionally | A log node holds many groups. The healthy ones would be forced too, beside a majority that can still elect a leader. It also drops commits that another survivor holds |
| Name one survivor, which forces a group that has found no leader for 5 s | A partition from a healthy majority is then a timer again |
| Name the survivors, and rank their running replicas | A deposed leader can still extend a peer's log between two comparisons, so both can rank first |
| **Name the survivors, start no Raft instance before the decision, and require a response from each** | Chosen. Every survivor evaluates the same logs with the same function |

Whether a group needs forcing is the question that `compute_fence` already answers for a reboot, so a healthy group starts normally, without the 5 s wait.
Without a list, every member counts as a survivor. That keeps `up --force-recovery` and the recovery from empty or old disks as they were.

A list declares every other node lost, which stops being true once replacements have joined. A node that kept the option and restarted during a partition
would force recovery again. A marker file per group therefore makes each list apply once.

The randomized test pauses, isolates and restarts two to four survivors of five while each of them accepts commands. It passed 200 seeds.
