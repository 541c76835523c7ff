# A retry undid a cancellation

**Found by** an independent test of the fixes to drafts.

**How it showed.** A publication was cancelled while its node hung. When the node failed, `draft publish` tried again, and the draft went live.
It took no fault for a live run: an update or a publication that had waited for the cancelled run got 503, and its retry started the run again. So could a retry of `run` or `admin purge`.

**Cause.** To a node, each try was a new request.

**Fix.** [Cancellations have numbers](../../crates/catalog/src/runs/cancellations.rs). A client asks for the last one before its first try, and the catalog refuses to start for it what has been cancelled since.
That replaces the count which only drafts had. A cancelled live run stops an ordinary run only until its changes are published, or else a long publication could fail for a cancellation that somebody has long overruled.

An independent test then found that a plain update, which had been queued behind another, still started the run again. So a write that names no cancellation gets the last one at its arrival. The commands that read a draft, and so may start its run, name one too.

We did not note the numbers of requests, as for discarded drafts. A first try that still lies in a paused node's socket is noted nowhere.

**Cost.** One more request, which reads the catalog, for each `run`, `update`, purge and publication. Any other client's update or write to `/store` reads the catalog once more.

**Test.** `cli/tests/drafts/cancelling.rs`.
