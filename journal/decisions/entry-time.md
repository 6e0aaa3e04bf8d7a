# The time of a log entry

## Problem

An entry carried a lower bound of the true time. That keeps a fast clock from expiring data, but a lower bound can be far too low. With one of
three replicas down and another's clock behind, a restarted leader dated commits by the last entry before its restart. A fork at a timestamp
then contained later commits, and a TTL that started then ended early. A leader with a wrong clock also dated every entry one network delay early.
The manual documented both, and the simulator excused them.

## Options

The first three were rejected by reasoning.

| Option | Verdict |
|---|---|
| Date entries by an upper bound | A fast clock then expires other branches early |
| Store both bounds: the upper starts periods, the lower ends them | Changes the stored entry format, and a clock that is a year ahead makes TTLs a year long |
| Always wait out the uncertainty | Adds a round trip to every commit |
| **Use the leader's clock if a majority confirms it; otherwise wait out the uncertainty, and refuse above 500 ms** | Chosen. It costs nothing with correct clocks |

Refusing alone would stop a group whose leader has failed while one survivor's clock is wrong, which worked before through an estimate from
applied entries. That estimate has no upper bound, because a replayed entry has an unknown age. Followers now ask the other voters for their
clocks every 10 s instead, so a failed leader's clock still counts, and the estimate is deleted.

The tolerance of 10 ms exists because synchronized clocks commonly differ by more than a round trip within a data centre, and each entry would then wait.
