# The copies rose while a host was being renamed

**Showed as** `consensus-copies-rise-with-renamed-host`: three nodes of one host were restarted in turn under a new name, and then every batch got 503.

**Cause.** Halfway there are two machine names, so the copies grew to two, and only an operator lowers them.

**Fix** (`consensus/leader/follower`). Nodes tell the leader their kernel's boot id. While the nodes of one kernel go by just two names, those count as one machine when the copies are raised, for up to ten minutes.
After that the names are taken at their word, as `--machine` promises. Three names, and new members, count at once.

**Test.** `copies_stay_while_the_nodes_of_a_renamed_host_are_restarted_in_turn` (consensus).

**Cost.** Members of one host that are split into two machines on purpose get their second copies ten minutes later. One field more in the answer to a heartbeat.

**What stays.** If the nodes move to another host one by one, there really are two machines for a while. The copies must then grow, and only an operator may lower them. A renaming that takes over ten minutes ends the same way.
Neither is a bug: a cluster that has run on two machines for that long owes its batches two copies, and cannot know that one machine will never be back.
