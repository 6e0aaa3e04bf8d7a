# What the correctness fixes cost the branch job

`pagefork bench branch-jobs --rate 500 --duration 60` ran on the standard data, alternately for two release builds without profile-guided
optimization, on an otherwise idle machine with 32 AMD EPYC cores.

| Commit | Jobs per core-second | First row p99 (ms) | Commit p99 (ms) |
|---|---|---|---|
| 35b8736 | 54.6, 56.1, 56.3 | 9.8, 8.7, 9.0 | 8.4, 7.8, 8.2 |
| cdd092a | 53.9, 57.5, 56.5 | 9.5, 12.6, 9.2 | 8.3, 9.2, 8.0 |

Each run had 30,182 jobs, with no wrong answer and no failed or refused job. The difference is smaller than either commit's spread.
The runs lasted one retention window instead of three, and the highest rate was not measured. Each `bug-*.md` names its own fix's costs.

The later fixes were measured in the same way. A time limit interrupted the third run of f5d88b0.

| Commit | Jobs per core-second | First row p99 (ms) | Commit p99 (ms) |
|---|---|---|---|
| c30446d | 57.3, 52.3, 55.8 | 9.0, 11.9, 11.3 | 8.0, 10.1, 8.9 |
| f5d88b0 | 54.1, 53.7 | 9.3, 9.1 | 8.2, 8.1 |

No job was wrong, failed or refused. The host was busier during the last two runs of c30446d, so a cost of a few percent is possible.
