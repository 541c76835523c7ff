# Live writes wait for the whole run of a draft with over 64 updates

**Found by** the author of [the fix for fewer](drafts-writes-wait-for-a-whole-run.md).

**How it showed.** Once a write had overtaken such a draft, later ones waited, or got 503, until it had been run again.

**Cause.** Each update is tried on the closure of the changes before it, and at most 64 closures are kept. With more updates, none was.

**An attempt, which we undid.** It kept the 64 closures that follow the most triples. Each other one was made from the one before it, and dropped when the next was opened. The last try then loaded no file again.
But an independent test found it worse. Each try still took a small run for each update, so writes waited 6 to 17 s in place of 2 to 6, and the publication took 43 to 96 s in place of 5 to 13.
And a publication that reached two nodes never ended, as each dropped the other's closure.

**Fix, for most such drafts.** Most updates of a long draft are edits of different things. So an update is tried on the closure of an earlier one, if the draft's changes between them cannot reach what it reads.
That is the bound by which a live update overtakes waiting batches. Only the others need a closure of their own, and count towards the 64.

**Tests.** `the_last_try_of_a_draft_with_updates_or_datasets_costs_what_the_live_changes_do` has a draft with 69 updates. `each_of_very_many_updates_is_still_tried_after_the_changes_that_reach_it` guards the other side.

**Cost.** Such a draft gets up to three tries before writes wait, in place of one.

**Still open** for over 64 updates that may each read an earlier one's changes, as all of several steps do, and a confined token's deletions from every graph. `known_issues/drafts-writes-wait-for-update.py` shows it.
A later try could skip those that the live changes cannot reach. That needs a bound on what those changes imply together with the draft's.

**A hang that was seen once** with such a draft did not come back. Four runs on three nodes had 80 to 200 increments of one counter, the publication sent to up to three nodes at once, and up to 20 live writes a second.
Each was published in 23 to 39 s on a busy machine, with the right count. Writes waited for up to 18 s.

**A second look** found no wait without an end, but a way in which a publication begins again and again. Every loop in it is bounded, and every wait is for a run, which the queue gives its turn.
Beyond the 64 kept closures, an update is tried on the draft's own closure, of which the catalog keeps only the last two. A reader of the draft, or the same publication on another node, asks for others.
If two of their runs end while the update is evaluated, the request gets 503 ("the closure was dropped while it was being read"). `run --draft` does the same, by moving the base. The client's next try starts at the first update, and has forgotten
that live writes should wait. Nothing bounds how often that happens, and the command shows no progress meanwhile. That may be the hang, but we could not make it last.

Release 0.5 on three nodes of a busy machine, with increments of one counter and up to 20 live writes a second. All ended with the right count.

| updates | nodes that publish | beside them | 503s | published after | longest live write |
|--:|--:|---|--:|--:|--:|
| 90 | 1 | a reader of the draft | 0 | 18 s | 0.2 s |
| 90 | 1 | `run --draft` each second | 0 | 14 s | 0.1 s |
| 90 | 3 | | 0 | 23 s | 9.9 s |
| 90 | 3 | a reader | 2 | 27 s | 4.8 s |
| 250 | 2 | | 0 | 45 s | 15.3 s |
| 250 | 3 | a reader | 1 | 68 s | 0.1 s |
| 200 | 3 | both | 12 | 102 s | 23.5 s |

It took three publishing nodes and a reader to get any 503, so we left it. The mend would be to let one node carry out a draft's publication, and the others wait for that.
