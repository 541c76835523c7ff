# An operator's request that a proxy delivered late was taken for a new one

**How it showed.** By reading the code; it had no script. A proxy answers 504 and keeps the request. The command's retry succeeds, the operator sets other
rules, and then the first request arrives and sets the old ones again. A purge would run twice.

**Cause.** The [turn](late-proposals.md) was taken by the node when the request arrived, and the proxy's open connection looked like a waiting client.

**Fix.** Before each try the client takes a turn itself (`GET /admin/turn`), and sends it as `Tessera-Turn`. The leader refuses the request, with 503, if the term has
changed or an operator's request of a later turn has been let in. Writers' changes do not end such a turn, so a stream of them cannot keep an operator out.
Nor can `tessera admin remove`, which tries every second until the node is drained. At first each try ended all turns, so a restore or a change of rules that took
longer than that to arrive never got through. Now only the try that drains the node and the one that removes it do.
A request without the header cannot be told from a new one, by anybody.

**Tests.** `an_operators_request_that_a_proxy_delivers_late_has_no_effect` and `a_removal_that_waits_does_not_keep_slower_requests_out` (storage). The scripted nodes of the client's tests now give turns.

**Cost.** One more route and header, and one more request for each try. Of two operators' requests at once, one may have to be tried again.
