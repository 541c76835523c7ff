# Drafts

## The problem
A curator wants to see what a change implies before anybody else does, and then to publish all of it in one step. The change may be one triple or
a whole night's load. Live updates must go on meanwhile, and the closure is far too large to copy.

## Where a draft's run goes
| option | a live update waits for | why not |
|---|---|---|
| One run at a time, in a queue | the draft's whole run | A night takes hours. |
| A live run stops the draft's, which goes on from its checkpoint | nothing | A round can take minutes. Under a steady stream of updates no round would ever end. |
| The two take turns, round by round | one round | The same minutes. |
| **Two slots, each with a coordinator, members and a port** | nothing | Chosen. While both are open, each attempt has half of the memory. |

Attempts, checkpoints and their coordination are the same code in both slots. `catalog/src/slots.rs` has all that differs, in three questions: what the run builds on,
under which rules, and which changes a closure still lacks. No command names a slot: it follows from the run or the attempt that the command names.
Drafts share their slot. One that has had it for five seconds gives way at its next checkpoint, and a publication goes first.

## A preview has a number that no version has
Two drafts with one base give the same new id to different terms. Every cache, pin and ETag is keyed by a version's number, so "base + 1" would have
mixed them up, and adding the draft's name to each key would have relied on missing none. A draft's closure, a *preview*, is numbered `2^63 + its attempt` instead.
That is never used twice, and the read path takes it for one more version.

## A draft's batches are not among the live ones
With a flag on the batch, each of the many loops over batches would have had to skip it, and one that forgot would have published part of a draft.
So they lie in the draft, and code that forgets them misses something rather than leaks it. A read of a draft gets a copy of the catalog in which they look live.

They are numbered on from the base's last batch. If nothing has happened since, those are the numbers that they get when published, and the preview *becomes*
the version, in one command and without a run.

## Publishing after the base has moved
At first the draft was run again on the latest version, and live changes were refused with a 503 meanwhile. Otherwise a stream of updates would keep it from ever being published.
For a large draft that was a long wait for writers. Its preview now takes in the live changes that it lacks: see [catching-up.md](catching-up.md).

An update that has read the draft is evaluated again, on the changes before it, and must have the same effect. Recording what it had read would have saved those runs,
but under inference nearly any change may alter what a pattern matches.

## Purges
A purge could have discarded all drafts, or been refused while there are any. The first loses others' work, and the second lets anybody block an erasure.
So it rewrites their batches as it does the live ones. It also erases the texts of their updates, which quote terms, and those updates are then no longer evaluated again.

## Measured
One node, 728,566 triples of LUBM, drafts of one triple. Ten drafts with their previews added 64 KB to the node's 5.2 MB: 1.2% of so small a store.
An update in a draft, with its preview and its diff, took 1.4 times as long as a live update (medians of ten alternating pairs, whose ratios ran from 0.7 to 4.9).
That was a development build on a busy machine, so the ratio is rough.

## Not done
- A change to a draft takes no `If-Match`.
