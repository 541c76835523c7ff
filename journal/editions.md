# Nothing is built on another release's closure

**The problem.** A closure's edition was a byte in the engine's header, which only a run read. Updates, drafts, purges, restores, `verify` and the changes all took a closure of 0.3 for their own.
And the built-in rules were renewed only by the request for a live run ([as was decided then](renewing-built-in-rules.md)). Four bugs came of that. The mends of 0.5 raise the same question for every closure of 0.4.

| option | |
|---|---|
| Put the edition into each closure | Each reader of a preview, checkpoint or stand-in would have to ask. To forget one is the same bug again. |
| Rebuild by itself after the upgrade | It would publish waiting batches that nobody has asked for, at a time that nobody has chosen. |
| Rebuild from the old closure's terms and quads, as 0.4 did | It is quicker, but trusts what the old release made of withdrawals and datasets. |
| **One number for the catalog, compared when the voters restart** | Built. The others were only reasoned about. |

Every upgrade passes `Recovered`, before any client is answered. If the edition differs, that notes the last outdated version, and throws away all unpublished work: previews, checkpoints and what a purge has rewritten.
So only published versions can be old, and five places ask: `has_news`, the start of a run, the start of a draft's run, the test whether an update's reading still holds, and the same test for a draft's updates.

The rules are now renewed by the state machine. That was rejected before, because what a command does would depend on the binary that replays it. Since 0.4 no release replays another's log.
The renewal no longer counts as an operator's change, so it cannot overrule one that was lost, and may happen during a restore.

A backup does not say which release made it. So the updates in restored drafts are always evaluated again.

## A node of 0.4 that was killed
Its log ends in commands, and does not say which were refused. This release refuses other commands than 0.4 did, so to replay them might drop an acknowledged batch.
At first such a log counted as a damaged one, and if too many nodes had been killed, 0.4 had to fold their logs. Now [a second frozen state machine](bugs/killed-nodes-needed-the-old-release.md) replays it.
