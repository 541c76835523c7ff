# Retries of parts, edits during a purge, and the ages of folded rows

Three bugs that [the fault suite](independent-test-of-nights.md) and the tests of folds had left open. The first two could fail any scenario of nights.

## A sender was told "other content" of a release that was saved
**Cause.** A retry was judged by the sum of all senders' files. Only the nodes' memory has those files and the senders' lists. After a restart each sender staged its own files again, and all but the last
found lists missing, which the code took for a conflict. So no race was needed: any retry after a restart, or after 12 hours, got 409. The comparison with the archive, which the first report named, had no part in it.
The blank nodes with other labels were no second bug. The test's client took the release for refused, and made the next one from the older head, so structures that had gone came back.

| option | outcome |
|---|---|
| answer "waits for these parts", and let the last sender compare | It is false, and a sender that retries alone never learns the truth. |
| answer "already saved" to any sender of that id | A sender with other rows would be told that they are saved. |
| keep the senders' lists in the catalog for good | A file's name stands for its content only in the command. Over HTTP it is any text. |
| **keep the count and the keyed sum of each part in the release's record** | Built. It takes 16 bytes for each sender, and whatever keeps records keeps it. A retry needs its own files alone. |

The price: a repeat must cut the release among the senders as the first try did. Before, the last of such senders could be told "already saved", and the others got 409 as they do now.

Going through the other points of a release's life showed two more false answers:

| when | the answer was | now |
|---|---|---|
| A retry overtakes its first try, as after a broken connection. The two have other keys, or the slower one meets the quicker as its head. | 409, "other content" | A release that began as new, and is refused once its id is on record, gets 503. Its next try is judged as a repeat. |
| An unchanged release is repeated after the head that it equalled has been withdrawn. | "already saved", with the id of an older release that has other rows | The record names that head, and the repeat is refused. |

## A draft's edit that comes while a purge runs
A purge erases the live rows that would show a conflict, so it compares each draft first. An edit that came later was compared by nobody, and counted as a conflict with every purged deletion.

| option | outcome |
|---|---|
| keep hashes of the graphs that a purged batch has deleted from | It would have passed the fault suite, whose drafts edit another graph. Edits of one graph would still be refused. |
| hold such edits until the purge ends | Curators would wait for hours at full size. |
| count the edit as one that came after the purge | A true conflict would be published over a curator's correction, for as long as a purge takes. |
| have the purge compare again before it publishes | Edits could keep it from ever publishing, unless they are held. |
| **the request that saves the edit compares it, before it answers** | Built. It reads only that edit and the live ones that it may meet. |

If the purge publishes before the comparison has ended, the request has not been answered yet. The edit then counts as one that came just after the purge, which moves the draft's base anyway. So nothing waits for anything.
A retry compares again, since the first try may have died in between.

The first form of the test hung. `update --draft` waits for the draft's run, and that waits for the purge which the test was holding. It now says `--no-wait`.

## States of corrections through a fold
A rebuild changed a state in two cases.

**A value that a withdrawal brings back.** The fold noted the ages of the values that were asserted at that moment. It now reads the stamps up to the base, and so notes all values that the base has, also those that an edit masks or a later release has retracted.

**A deletion of a row that had left before the base.** The closure knew that the row had left until it was rebuilt, and nothing knows it afterwards.

| option | outcome |
|---|---|
| keep a hash of each row that has ever left | That grows with the history, which folds are there to prevent. |
| take any such row to have left, so that each other value is a rival | Undoing one's own addition, or a mistyped deletion, would stop a night. |
| **forget it at the fold, and not at the next rebuild** | Built. Such a deletion is `agreed` from the start. Its row has been in no version since the base, and the edits of open drafts are noted by the fold. |

## A correction that 0.5 has purged
That purge kept no hash of the mask, so the next release brought the old value back beside the corrected one, and nothing said so. Such a patch is now judged like one whose masks this release has purged: a new value beside one that it adds is a conflict.
A correction that only deleted has left no trace at all. The guide to upgrading says to delete that triple again.

## What `erase` waits for in `nights-at-failpoints`
That scenario's longest wait was 70 to 93 of its 120 s in CI. I guessed at the fold, and then at the archive, which pauses 5 s before it erases. In each of the five runs that I made it was one `erase`, which mostly begins near the first fault and ends after the last. I did not have the histories of CI.
No single step waits long. The command makes some 30 requests in turn, and the scenario restarts all nodes a dozen times meanwhile. Each restart costs about 2 s, and so does each dead node, until it is marked as down. Four things then repeat work:

| what | now |
|---|---|
| A draft is published while it is searched. The search began again with all drafts that had come since, so a busy job could keep it from ever ending. | It goes on with the drafts that it had listed. The search after the block finds the later ones. |
| With tags, each search is made twice, to tell what only a tag links. | Not if the first has found nothing outside the tags, as in each later pass. |
| A version is tagged meanwhile, and the command begins again. | Left. To search only the new tag could miss an alias that only it has. |
| Two nodes die under one request, so the command takes that for their cause and exits with 1. The test runs it again. | Left. It keeps one bad request from ending all nodes. |

| a test build on two cores, seed 1, while the machine's load was 150 to 220 | longest wait |
|---|---|
| before | 41 s, 55 s |
| after | 47 s, 64 s |

So the first mend removes a wait without a bound, but these runs show no gain. The wait is about as long as the faults last, and ended 14 and 19 s after the last one began.

The same search refused every erasure while a draft was open whose release a later one had overtaken, which is what a refused night leaves. Such a draft cannot be read, as its difference lies on another head. But its closure still has every row that it brings, so `erase` now searches that.
That first made a leak of a refusal, as an independent test showed at once: the draft may bring a value of a record whose link to the person only the older head had. So `erase` names such a draft, and ends with "purged" and not "erased" until it is discarded.

## A source of quads took a failed download
The check for a tenth asks the closure for the graph's size once an edit may have reached it. No graph has the IRI of a source of quads, so the size was 0 after any edit that names no graph, or whose graphs a purge has erased.
Adding up the sizes would take a pass over the closure for each of up to 1,000 graphs. The release's own count now stands for as long as any of its graphs holds anything.
The limit of `admin expect` had the same mistake. It asked that IRI's graph how many triples a predicate or a class had, and 0 is under the least that counts. So only the limit on the whole release held. It now counts in all graphs of the head.
