# A slow PostgreSQL node got slower, and admitted jobs that then failed

Found in a run on 20 machines, and by a model tester of overload.

## How it showed

On one node, clones of a zygote timed out 976 times. One zygote failed with `cannot join a cgroup: No such device`.
With 60 jobs a second on two cores, 443 of 497 admitted jobs failed.

## Cause

- A zygote runs in its tenant's cgroup, and got 5 s of wall time. A timeout ended it, cancelled its start, and ran a full start in the same cgroup.
- A cancelled start removed its cgroup later. By then the next start could have opened the same name.
- A start left the queue after 500 ms, so the refusal of forks saw a short queue however many starts were unfinished.

## Fix

A zygote starts in its own task, and is resumed if it is paused. It is replaced only once it has ended, or has made no clone for a minute. A cgroup's name is never reused.

The start queue counts a start until it ends. These are single runs of development builds, at 60 jobs a second on two cores that other programs also used:

| Rule | Admitted jobs that failed |
|---|---|
| Refuse once eight starts have been unfinished for a second | 37 of 127, and 11 of 211 |
| Also refuse at once above four starts per core | 44 of 130 |
| A limit of four, and an admitted fork counts until its login | 0 of 86 |
| The same, after file requests had replaced FUSE | 0 of 148 |

The wrong guess was that counting starts suffices. A fork's login follows it by up to seconds on an overloaded node, and the first two seconds admitted
60 jobs meanwhile. Admitted forks count only once real starts have reached the limit, because many forks never get a connection.

A fork is refused by the number of starts that would precede its own if tenants took turns. A rule on the node's total would let two throttled tenants block all others.
A model tester showed that a tenant's unconnected forks still got it refused beside one stalled tenant, so no other tenant is refused while one has all starts.

## Test

The unit tests of `start_queue.rs`, and `zygotes::share_no_state_between_clones`, which pauses a zygote. The cgroup race was found by reading, and has no test.
The script of the known issue was removed, because its result depends on the machine's speed.

## Cost

A cold node can refuse a few forks. Four clusters that started together on six cores, with 3 jobs a second each, refused 0 to 5 of about 90.
A tenant whose starts wait for storage gets refusals too. An unoptimized build on the two cores still failed 17 of 64 and 41 of 104 admitted jobs, probably because the first burst is too large for it.
