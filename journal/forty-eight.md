# The whole graph on 48 cores

## The first question for a cluster
Does a first run of 250 million triples a machine end on machines of one core, 4 GiB and 24 GB of disk, with the default copies, and where do its time and a night's go?
One machine cannot say: its disk holds one such node at most, and it has neither their cost of fresh memory nor that of their network. Four machines are the fewest with three copies and one to spare.
