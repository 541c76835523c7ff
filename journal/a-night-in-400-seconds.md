# A night of dumps in 400 seconds

## The questions for a cluster
One machine holds all scratch files in its page cache, pays nothing for its network, and has no slow partner. So these need the 48 machines on which the target is stated.

1. Where does a night's time go after [the first mends](first-mends-of-0.6.md), and what does a release of the ontology cost at full size? No such night has been timed.
2. After the changes: does a calm night take under 400 s, and a hard one under 600? Do seven in a row fit 24 GB?
3. Does that also hold for dumps without blank nodes, whose staged files and stores are larger? The changes were measured mostly on the other shape.
