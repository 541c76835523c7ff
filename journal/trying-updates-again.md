# Trying a draft's update again

**The problem.** A publication evaluates each update again, and compares the rows with those of its batch. But `NOW()`, `UUID()` and new blank nodes differ each time.
Release 0.4 left those rows out, or made them alike, and so published stale updates: [one](bugs/drafts-stale-update-with-now-published.md), [two](bugs/drafts-stale-update-with-blank-node-published.md), [three](bugs/drafts-move-deletes-later-live-edits.md).

| option for values of chance | |
|---|---|
| Store a seed, and compare exactly | Our first thought. The values go to the solutions in their order, which an unrelated change or a rebuild alters. Sound updates would be refused. |
| Compare the rows up to isomorphism | It takes memory for all rows, and a saved row does not show which of its terms is a UUID. |
| Put constants in their place | `FILTER(RAND() < 0.5)` then reads all or nothing, and the update must be evaluated twice when it is saved. |
| **Store a digest of the solutions** | Built. The others were only reasoned about. |

The draft keeps the time, so `NOW()` needs nothing more. Rows that remove must be the very same. Rows that add must be so too, or else the digest must.
That is the sum of a hash of each solution, over the template's variables. A variable of chance counts only as bound or not, and the variables that went into it count in its place.
It takes no memory, so it has no threshold. It lies in the JSON of the request, which backups carry and a purge erases.

There is no digest if chance decides which solutions there are, as in `ORDER BY RAND() LIMIT 10`. The publication then says that it cannot tell, and asks for `--if-match`.
Later operations [needed more](bugs/drafts-sound-update-with-uuid-is-refused.md). An update that 0.4 saved has no digest, and passes only with the same rows.

| option for a graph that the update empties | |
|---|---|
| A digest of what it held | Exact, but a `DROP` would read its whole graph, and run into the update's timeout. |
| **Refuse if a live batch with rows for it has been saved or withdrawn since** | Built. It reads mostly records. It also refuses if two live batches have cancelled out. |

A replacement by `ingest` or by a `PUT` is no update: it says what the graph is to hold, and is not checked.
