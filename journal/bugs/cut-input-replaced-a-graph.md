# Input that was cut short replaced a graph

**Found by** the review of 0.4 (K12).

**How it showed.** A pipe with 110 of 1,000 lines replaced its graph. Over HTTP, `tenth=true` was taken, and did nothing outside a draft.

**Cause.** N-Triples has no closing mark. And tessera's own commands wrote to stdout through a buffer of whole lines, so an export that broke off could look whole.

**Fix.** Two things can be known. A command holds back the full stop of its last triple until it has finished, so `tessera export | tessera ingest -` is refused if the export breaks off. And a node makes the check that `tenth=true` asks for.

**What cannot be known.** Another program that dies at the end of a line sends the same bytes as one that has finished, and only its parent learns its status. So does a `tessera` that is killed within a write, if the pipe happens to be full at the end of a line. One that fails before it has written anything sends an empty file, which only the tenth catches. A request whose framing is whole is what its sender meant: an empty `PUT` is the standard way to empty a graph, so the check cannot be the default.

**Test.** `what_cannot_be_taken_back_ends_within_a_triple_unless_it_is_finished` and `a_node_refuses_what_leaves_under_a_tenth_if_it_is_asked_to`.

**Cost.** One more small write for each 256 KiB of output. A live replacement by `ingest` reads the records of its graph once more.
