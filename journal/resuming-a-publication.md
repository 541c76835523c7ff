# A publication that is asked for again

**The problem.** Each request began by moving the draft's base, which restarts its run. After one edit, a crash of the serving node sent the run from round 34 to round 0. Behind a proxy it began 23 times and never ended.

| option | outcome |
|---|---|
| A job in the catalog, which the leader drives | The checks need the caller's rights, and a refusal must reach the client, so both would have to be stored. Not built. |
| Read the progress off the catalog | **Chosen.** A request waits for a run under way before it moves the base. Whether the draft is to catch up follows from its room, its size and its last runs. |
| Let the work outlast its request on the node | **Added,** since the checks are in no checkpoint. The same request joins it, and a refusal waits ten minutes to be heard. Without a request waiting, it publishes no change that came later. |

With these the crash in round 30 goes on from round 31, and the script with the proxy ends in 10 s. The guide's job then ran for 30 nights on 8 nodes, with an import that came and went, a curator, and one node killed each night. Each night's export equalled the reference closure. Ten of the nights were quiet.

- A draft of over 10,000 triples has room for live batches from the start. So the closure that `validate --draft` made catches up, and is not made again.
- Waiting for copies is no longer a try, and holds up no live write. The closure is given up only after a 409.
- The count of tries is still the node's own, so it begins anew after a crash. That only delays the moment at which live writes wait.
- A small draft with a long run has no room in its first run. If an edit comes meanwhile, that run is done once more, with or without a fault. Room for all drafts would leave a gap in the sequence numbers for each edit in the console, which every later closure lists.

**Cost.** A draft's version and the one before it stay for `--keep-named`. Ending the command no longer ends the publication.
