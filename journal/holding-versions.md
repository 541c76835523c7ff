# A read holds its version

At 29ef0f3 a query opened a job in the catalog, which keeps its version, after it had run for 5 s. Three versions are kept. With one update a second the version
was gone after 3 s, so every long query broke off. The 5 s had been chosen when a version was a night.

| option | why not |
|---|---|
| open the job before every read | A look-up would wait for a commit. |
| a shorter wait | Any wait loses to a high enough rate of updates. |
| keep every version for some seconds | The catalog would need a clock, and a burst of rebuilds would fill the disks with no reader there. |
| each node tells the leader the oldest version it reads | A second mechanism beside jobs, which a new leader would have to learn again. |
| **open the job when a later version appears** | chosen, and the only one built |

At least two versions are kept, so the job's one commit races against a whole run, which has several. A node that is paused sees no versions appear, so the job is also
opened after a second. Reads of one version on one node share it. The hold belongs to the `Reading`, where before only queries, exports and audits had one, each in its own way.
It is also a task of its own: the old one was taken by the query's thread, which does nothing while it waits for a slow client.

A read that pins the oldest kept version can still lose it in its first milliseconds, as it would have by coming that much later.

Readers could now keep a closure from before a rebuild for half an hour. So a node closes the jobs of old versions if those take more of its disk than is left.
