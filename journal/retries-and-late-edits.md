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
