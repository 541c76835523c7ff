# A mended built-in set reaches old clusters

The catalog stores the text of its rules, so that a version is explained and verified by the rules that made it. So a cluster of 0.3 kept the `owl-el` that misses ranges through chains,
until somebody read the changelog. And `tessera up --rules owl-el` compared that text with the new one, so it would have refused to start on its own data.

| option | |
|---|---|
| Store only the names of built-in sets | Old versions would be verified by rules that did not make them. |
| Replace the text when the format is converted | It serves one upgrade, and not a restored backup. |
| Let the state machine replace it when a run starts | What a command does would depend on the binary that replays it. |
| Propose an ordinary change of rules before a run | It could undo an operator's change that came in between. |
| **Propose `RenewRules` before a run, naming the rules that it replaces** | Built. The others were only reasoned about. |

The command does nothing during a run or a restore, or while history is lost, since a change of rules overrules those that were lost.

A file is recognised by its name and by a digest of a text that some release had. The name alone would overwrite the text of a client that sent its own `rdfs`. A test fails when a set
is edited and its digest is not listed.

With a directory that 0.3 wrote, the first run found the missing subclass. The old version still lacked it, and both passed `verify`.
