# A PUT that nginx had repeated took effect again when its first node woke

**Found by** an independent test of the clients. A client sent `PUT` "old" and then `PUT` "new" to `/store`, and both got 200. The graph ended as "old".

**Cause.** The first node's machine froze with the request in hand. After its timeout nginx sent the request to another node, as it does for `PUT` and `DELETE`. Jena and its like send no `Tessera-Batch`, so each node made up an id.
A node [asks whether its client has hung up](late-proposals.md), but a frozen machine drops the packet that says so.

**Fix.** A thread looks at the clock four times a second. After a gap of over 3 s, each `PUT` or `DELETE` that has neither an id nor a turn, and that began before the gap or within a second after it, counts as given up.
A `POST` is left alone: no proxy repeats it, and its client has had an error, so either outcome is right.

A deadline for such writes was not built, since an upload may take an hour. Nor was a condition that the graph is unchanged since the request came, which would refuse writers that merely overlap.

**What cannot be mended.** If the machine's clock stands still as well, or the proxy itself holds the request back, nothing tells the copy from a new request. The manual says to have the proxy add an id.

**Cost.** Such requests get 503 around a pause, even if their client is still waiting.

**Test.** `late::a_node_that_wakes_does_not_save_a_write_that_a_proxy_may_have_repeated`.
