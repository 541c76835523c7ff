# A call was carried out by whoever had the address

**How it showed.** `security-redirected-copies`: a node whose connections were turned back to itself counted each of its own answers as
a copy, and acknowledged a batch that was on one machine. `operations-write-lands-in-other-cluster`: a dead node's address went to
a node of another cluster, which took a copy in place of its own file of that name.

**Cause.** A call named only an address, and the secret proves only that the other end is some node.

**Fix.** A call or channel names the cluster, node and incarnation that it is for (`peer/addressee`), and any other process declines it before a
handler sees it. That covers files, confirmations of history, runs, queries and audits, and the short cuts by which a node answers itself. The
dataflow's sockets now name the cluster beside the attempt.

Some calls must work while the catalog is unknown or out of date, and use `call_anyone`. Raft's messages name their group and instance, a fence its group
and incarnation, proposals and reads their cluster, and a ping its leader. A heartbeat names its cluster, and its answer counts only with the right
incarnation. Probes only ask who is there.

**Tests.** `a_copy_for_another_node_is_neither_taken_nor_confirmed` (node), `a_call_or_channel_for_another_process_is_declined` (peer),
`a_node_answers_only_calls_that_name_its_cluster_its_number_and_its_process` and `a_leader_hands_over_although_another_node_answers_at_its_address` (consensus),
`only_processes_of_the_same_cluster_and_attempt_are_linked` (run).

**Cost.** Wire format 11, so all nodes are upgraded together. A call has about 17 bytes more. A node that has restarted answers no look-up
until the caller's catalog shows that it has joined.
