# Simulator seeds after group commit, batching and tenant moves

1,921 `faults` and 937 `model` seeds ran: 1,152 and 552 at de77ad06, and the rest at b1615ded. None showed lost or wrong data.
Four failed, each on a refusal that the model does not expect. The product was changed for each.

| Seed | Cause | Fix |
|---|---|---|
| `faults` 200644 | The client reported a group's refusal by a full disk as `HeadMoved` | It sends that group's commits again, one at a time |
| `model` 200297, 200350 | A safe restart of a log node cancelled a tenant's move | The controller repeats an interrupted move under a new epoch, up to three times |
| `model` 200501 | A tenant's purge raced a group commit, whose successor got `Unavailable` | The successor gets `TenantNotFound` |

`group_commits::` and `tenant_moves::interruptions::` in `crates/testing/simulator/tests/faults` test these without a seed.

All 18 planted bugs were detected at 0b900304.
