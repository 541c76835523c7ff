# Guards hold when a change lands

## The problem
A token's rights, the protected graphs, the blocked terms and the shapes were read when a request began. The change landed later: after a slow body, a run, or days in a draft.
The review of 0.4 showed that for uploads, settings, withdrawals and publications. Only blocks were compared again before saving, and that on the node's own copy of the catalog, which may lag.

## Options
| | |
|---|---|
| Check again in each route, just before it proposes | It leaves the gap between the check and the log, and the next route forgets it. |
| A field in each command | Some twenty commands would need it, and each route its own loop for a stale one. |
| Have the state machine check | It sees neither tokens nor rows. |
| **A number on the proposal, and the checks in the task** | Chosen. The others were rejected on paper, and not built. |

`guarded(check, work)` adds a check to the running task. `Consensus::commit` makes all of them on the node's copy before each proposal that a client asked for, and sends that copy's `access_changes` along.
The replica refuses a stale number, and `commit` checks again. The HTTP guard adds the caller's check around every route, so a new route has it without asking. Work that moves to another task must take `these_guards()` along, as a group of small batches does.

A check must be cheap, so one that read data only asks whether its own guard has changed. An upload that meets a new block, or a new pattern that it may reach, gets 503, and its retry the proper refusal.
A publication starts its checks again. If it is waiting for datasets, the catalog gives that wait up.

## Blocks and drafts
The first idea was to refuse a draft with any row that adds a blocked term. But `erase --no-purge --block` leaves such rows, followed by their deletion, and the draft could never be published.
So the rows are only candidates, and are looked up in the draft's closure. A batch records a digest of the terms that it was checked against, so a night's chunks are read again only if the blocks have changed since.

## Expiry
A change whose token expires before it lands is refused, and an answer is broken off. Otherwise a request that trickles would outlast any expiry. The price is that a long upload needs a token that outlasts it.
