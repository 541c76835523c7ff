# A spare copy in large clusters

## The problem
With two copies, two lost machines that share a partition cost a rebuild from the batches. Among 1,000 machines of which 1% are down, [that is so 30% of the time](epochs.md#a-lost-pair-of-holders).
And one lost machine makes the next version wait until all its segments have been copied: [11 GB](forty-eight.md#losing-a-machine) on 48 machines.

## Options
| | two are lost | one is down | |
|---|---|---|---|
| Raise `--segment-copies` to 3 by itself. | no rebuild | The next version waits for half as much copying again. | The plan. It makes the common failure dearer. |
| Let any setting above two publish with two. | no rebuild | no wait | It takes from an operator what that one has asked for. |
| **A third home, where a version needs two.** | no rebuild | no wait | Built. It applies from 64 machines on, unless an operator has named the copies. |

Nothing that is checked has changed. `homes_wanted` is read only where homes are chosen. A version that is made while a machine is down has two copies, as before, and repair makes the third when that machine is back or gone.
A relieved node is sent no segments either, where the two others are whole, so nobody waits for its disk.

The plan was 32 machines. But the 48 machines of 24 GB on which we measure have no room for a third copy of 12 billion triples, and with default settings they must work.

## What it costs
Half as much again of the closure's disk: about 79 bytes for each triple in place of 61, going by [48 machines](forty-eight.md#what-would-meet-the-targets). Each new segment crosses the network twice in place of once.
A cluster that grows to 64 machines makes the third copies between runs, as for a node that has joined.

`catalog/tests/keepers.rs` loses the first two homes of 64 partitions in turn. None leads to a rebuild.
