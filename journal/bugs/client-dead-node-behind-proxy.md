# Behind a TCP proxy, a node that was down counted as killed by the request

**Found by** the review of 0.4, from the code (lead L13). With one restarting node behind a proxy, an upload ended at once with "A and A died while working on this request". With two nodes down, the third was never asked.

**Cause.** A client stops after two nodes have died of one request, so as not to kill them all. It took a broken connection and a failed probe for a death. A proxy accepts the connection for a node that is down, and then breaks it.

**Fix.** The client sends a body only to a node that has lately answered, and probes any other first. The cost is one small request for each node that a command sends a body to.
The first fix probed only after a death. An independent test showed that a node that was down then still counted as the first of the two (`client-gives-up-after-one-death`).
The second trusted late answers even after a death, and a further test had two nodes go down together (`client-gives-up-on-nodes-that-died-idle`). A broken connection now voids them all (`nodes_that_went_down_together_after_answering_did_not_die_of_the_next_request`).

**Test.** `nodes_that_were_down_behind_their_proxies_did_not_die_of_a_request` and `one_death_and_a_node_that_was_down_are_not_two_deaths`. The scripted nodes of `a_request_that_two_nodes_died_of_goes_to_no_third` were dead from the start, and so showed the bug as right. They now live until the request comes.
