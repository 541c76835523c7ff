# Lost parts, hidden losses, and a sender that floods

## Senders that all succeed, and no release
**The problem.** With `--release ID --part I/K`, only the nodes' memory knew who had come. After a restart a lost part looked like a late one, so each sender was told to wait for the others, and ended with 0.
Senders that differed in `--again`, `--draft` or `--graph` never met at all.

| option | |
|---|---|
| Each sender stays until the release is saved | Exact, and it could send lost files again by itself. But a job that runs its parts one after another would never end. Not built. |
| Durable staged files | About 150 ns for each triple of each night, and senders that differ would still not meet. Not built. |
| A standing setting for each part | It needs no new command. But each removal stays on record, which is 1,000 a night, and two senders that differ could not be refused in one step. Not built. |
| **A record in the catalog, by the release's id** | Built: `catalog/inputs/parts`. It has the options that all must share, and a hash of each part's list. The lists, of up to 40 kB, stay in the nodes' memory. |

The sender that completes the record saves the release or fails. So if all succeed, it is saved.

- **Lost parts leave the record** when they are reported. Otherwise a job of three parts that is repeated in turn would fail at its first, for the second that it has yet to send.
- **But the answer that reports them may be lost,** and the retry would then be told to wait. So the record keeps that request's number, and refuses it again.
- **The record outlives the files,** by 30 days. If both expired together, a sender that came after 13 hours would begin a new record, and succeed.

## Rows that hide a loss
`--max-loss` added up stored rows. So half of a table twice made up for the other half under `--again`, and a publisher's patch could hide its deletions behind additions of rows that were there.
For the same reason the counts after such a patch were wrong, and a head with repeats seemed to lose more than it did.

| option | |
|---|---|
| Compare twice under `--again`, once for the loss | It would use all nodes. But a draft is judged again when it is published, from what is stored, and patches are not compared at all. Not built. |
| Estimate the distinct rows of each kind | 1.6% off, against limits of 5% and 0%. Not built. |
| Compare each patch with the head's chunks | A patch of ten rows would read twelve billion. Not built. |
| **Sort the rows' hashes, and ask the latest version about a patch's rows** | Built: `read/batches/kinds`. One function serves differences, whole releases, patches and drafts. Its work follows the change. |

A patch still stores its rows that change nothing, since its retry is known by their hash.
**What is left:** under `--again` with a limit, one node sorts 16 bytes for each row of both releases, in several passes if its disk is small. That is too slow for billions of rows.

## A sender that floods
On 48 machines with full disks, each sender went from node to node without a pause, and sent 50 MB a second for five minutes. A node cannot always refuse before the body, since it is the holders of a chunk that have no room.
A node now checks its own room before it stages. And once two nodes have each taken a megabyte and then deferred it, the client waits, from half a second up to 30. Under the default patience that is 16 tries, whatever the number of nodes.
A node that is dead still costs no wait.
