# A purge never ended while two nodes could not reach each other

Runs leave one of two such nodes out. A purge shared its rewriting and its cleaning among all nodes that were up, each of which calls each, and tried again with the same nodes for ever. No version was published meanwhile.

After a failed try the leader now has each node call each, and leaves out the one with the most cuts until none is left. A try that succeeds pays nothing.
To leave out each node in turn would have needed no new call, but up to as many tries as there are nodes.

The scenario `purge-apart` passed with that on its first seed, and failed on its second: `erase` itself hung in its search. Its node had an open connection across the cut, and the call had an hour.
So a long call to a holder now checks every five seconds that the holder still answers. The search then gets 503, and the command asks another node.

One full disk held up the cleaning of a tag in the same way, since only the purge's own closure can be rebuilt instead. After a failed try, the nodes that have said that they are short of room are now left out too, if they are under half.
