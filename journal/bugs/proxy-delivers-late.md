# An operator's request that a proxy delivered late was taken for a new one

**How it showed.** By reading the code; it had no script. A proxy answers 504 and keeps the request. The command's retry succeeds, the operator sets other
rules, and then the first request arrives and sets the old ones again. A purge would run twice.

**Cause.** The [turn](late-proposals.md) was taken by the node when the request arrived, and the proxy's open connection looked like a waiting client.

**Fix.** Before each try the client takes a turn itself (`GET /admin/turn`), and sends it as `Tessera-Turn`. The leader refuses the request, with 503, if the term has
changed or an operator's request of a later turn has been let in. Writers' changes do not end such a turn, so a stream of them cannot keep an operator out.
A request without the header cannot be told from a new one, by anybody.

**Test.** `an_operators_request_that_a_proxy_delivers_late_has_no_effect` (storage). The scripted nodes of the client's tests now give turns.

**Cost.** One more route and header, and one more request for each try. Of two operators' requests at once, one may have to be tried again.
