# Remembered structures

**The problem.** A correction of a blank node names its label, and a delivered structure keeps that label only by [pairing with the head's](difference.md). Two things took the partner away, and the old value came back under new labels without a word:
- A purge erases the masked row, so the head's structure no longer equals the delivered one. Every `erase` makes a purge. A blank record that only an edit had linked to the person came back for the same reason.
- One release lacks the structure.

## Options
| | outcome |
|---|---|
| Keep such rows through a purge | It breaks the promise that what was deleted is on no disk. |
| Hash the masked row without its labels | It would also mask equal rows of other structures, such as the cells of two lists. |
| A stand-in row in the release, which both sides hash in the place of the masked one | The earlier plan. Every loader must skip it, every delivered row needs a second hash, and it does nothing for a missed release. Dropped on paper. |
| Only call the return a conflict | One line, and it is built too, for a structure that returns *changed*. But the wrong value is asserted meanwhile, and a purged mask cannot be looked up. |
| Write the correction again for the new labels | It needs the text of purged rows, and a release would make edits. Dropped on paper. |
| **Remember the structure, and give the delivered one its labels back** | Built. Masks and the filter then work as they do on any row. |

## How it works
A *form* is SHA-256 of a structure's rows, with ranks in the place of labels. The purge, or the release that lacks the structure, puts form and labels into the record of the source's head, beside the hashed masks.
So volumes, drafts, backups, the archive and salvage needed no line, a withdrawal takes back what its release remembered, and `--again` ends it with the edits.

- **The labels are encrypted under the form,** and the record has only a hash of that. A label keeps its publisher's text, which may be a name. Whoever can guess a whole structure can confirm the guess, as with a mask.
- **Only changed rows are hashed a second time,** about 1% of a night, and only for a source that has such corrections. The nodes set aside what matches, and the leader decides, so that exactly one of several equal structures gets the labels.
- **What the head has under a remembered label never pairs.** My first plan let it. But then an equal twin that comes later, or a delivered structure that happens to equal what the purge has left, would have put two structures on one label.
  Now it always goes, the delivered one comes, and the leader cancels the two if their rows are the same. So an unchanged night still stores nothing.
- **Labels can now come back,** so a deletion kills only the rows of earlier batches.
- **An erasure** may cut a structure that has a correction. What the filter will leave of it is remembered. If the filter would leave all of it, the erasure's own masks stay too.

## What an independent test found
- **A purged correction whose structure then changed** had its row back without a conflict, since the closure cannot look up a hash. I had listed that as a limit. Now the purge also keeps a hash of each masked row without its labels.
  If a remembered structure is absent and such a row comes, the release's record names the correction. To call every absent structure a conflict would have been simpler, but a missed night would stop its draft.
- **A row that was deleted and added again** has no mask, but a purge takes it from the head all the same. So any deletion now has its structure remembered.
- **`--again` brought an erased record back,** since it ends masks and memory alike. An erased structure now lists its erased rows itself, and outlives resets. A source that has one is compared even without a head.

## What is left
[A later entry](notes-for-corrections.md) mends most of these.

- An edit that is made after the release which drops its structure was compared is not seen by that release. The return is then a conflict, even after a purge. So is that of a structure beyond the first million edited labels.
- If a blank node has been corrected since the last purge, the holders look at each chunk of the head, and hash the parts concerned.
- A purged correction stays in conflict until its structure is back, even if a curator deletes the row again. Its draft needs `--force`.
- The rows that a `CLEAR` inside an edit has masked give no conflict after a purge.
- A blank record that only an edit had linked stays out of its source for good, even if the person's block is lifted. It is known only while it is unchanged.
- Each comparison of a head with blank nodes reads the chunks of that source's corrections.
