# Simulator seeds after group commit, batching and tenant moves

1,921 `faults` and 937 `model` seeds ran: 1,152 and 552 at de77ad06, and the rest at b1615ded. None showed lost or wrong data.
Four **still fail**, each on a refusal that the model does not expect. It is undecided whether the product or the model should change.

| Seed | Cause |
|---|---|
| `faults` 200644 | The client reports a group's refusal by a full disk as `HeadMoved` |
| `model` 200297, 200350 | A safe restart of a log node cancels a tenant's move |
| `model` 200501 | A tenant's purge races a group commit, whose successor gets `Unavailable` |

All 18 planted bugs were detected at 0b900304.
