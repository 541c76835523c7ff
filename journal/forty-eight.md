# The whole graph on 48 cores

## The first question for a cluster
Does a first run of 250 million triples a machine end on machines of one core, 4 GiB and 24 GB of disk, with the default copies, and where do its time and a night's go?
One machine cannot say: its disk holds one such node at most, and it has neither their cost of fresh memory nor that of their network. Four machines are the fewest with three copies and one to spare.

## The second question for a cluster
What grows with the whole graph, and not with a machine's share? On 48 machines the giant cliques, classes and hubs are twelve times as large, each exchange has 47 partners,
a night's 85 rounds go through the grid, and the slowest of 48 processors sets the pace. Only the target's own size shows that: a first run, two plain nights, one of each hard kind, and one that loses a machine.

## The third question for a cluster
What do the changes that followed gain on the same 48 machines: finer shares by speed, which need a new closure, and a repair that does not draw in every node? The same trial again, with the lost machine in night 4.
