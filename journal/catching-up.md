# Publishing a large draft while live changes go on

## The problem
A draft is published as the very closure that was checked, so nothing may change between its run and its publication. Live changes were therefore held for that whole run, and got a 503
after a minute. A night's draft takes minutes or hours, and any curator's edit moves its base. Drafts were meant to hold up a live update by no more than one small run.

## Options
| option | why not |
|---|---|
| Run it again without holding, until nobody comes between | A steady stream of edits starves it. |
| Accept the live changes, and order them after the draft | They are saved at once, but are published only after the draft's run. An update waits for its version. |
| Put the draft's batches among the live ones, and let the live run do it | The same wait, and the gate could not refuse the result. |
| **The draft's closure takes in the live changes, at their places before its own** | Chosen. |

The engine needed no change. It stores the last change of each batch to each quad, and already loads a batch at an earlier place when a withdrawal has one loaded again.
What it stores of a replacement, or of a deletion from every graph, depends on what came before. So the draft's replacements and patches are loaded again if a live batch touches their graphs, which the
records now tell ([datasets.md](datasets.md)).

## Numbers with a gap
A quad carries its batch's sequence number, so the draft's batches need their final numbers before anybody knows how many live ones will come first. They start 2^20 further on.
Giving every draft such a gap would have let even its first preview catch up. But a closure lists its batches as ranges, every gap adds a range for good, and the console makes a draft of every edit.
So only a draft that is large, or whose first try was slow, gets one. It pays one more run of its own, for which nobody waits.

## The trap: ids
My first plan missed this. The preview has given the next free ids to the draft's terms, and the live versions have given the same ids to theirs. After catching up, the two have one layout and
one rule set, which was all that `have_same_ids` asked for, and a diff by ids would have been wrong. A closure now has a *lineage*, which catching up changes. Across it, versions are compared by text, as across a rebuild.
That is slow, and is the second reason why a quick draft is simply run again while live changes wait.

The gate must not validate everything while they wait. The ids of the preview stay valid as it catches up, so the publication keeps the nodes that fail there, and adds those that each step reaches.
It starts from all the nodes that fail in the *base*: a live change may mend an old violation that the draft keeps alive, and then nothing changes in the preview although the violation is new.

## Tests
The simulation checks each preview that has caught up. My first three workloads were too weak for their own guard, and never broke a promise: the curators discarded or rebased a draft before the next version came.
Two of them were counted, with 14 and 21 such previews. With slower curators there are 74.
On real nodes the publishing node is stopped just before its command, random live changes are published, and afterwards batches of both sides are withdrawn one by one.

## Not done
- An update that has read the draft is tried again on the closure of the changes before it, and that closure does not catch up. `query/influence` on a held closure could spare most of those runs.
- The datasets that a draft changes are run after its checks, with the log sealed. They could be previews in the side slot.
- A rebuild beside the live versions. It could catch up in this way, and needs no gap.
- The diff across a lineage could be the live steps backwards, and then a comparison by ids with the old base.
