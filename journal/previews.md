# What a preview shows

## The problem
A walk through the console of 0.5 as a curator, on OBIB and `examples/drugs.ttl` under `owl-rl`, found six pages that mislead. We saw each again in Chromium on the binary of 0.5.

| steps | 0.5 showed |
|---|---|
| delete a triple that is asserted and also inferred | "Nothing changes" |
| give "blood specimen" the parent "specimen" in place of "bodily fluid specimen" | "0 triples added and 22 removed", among them "has role some specimen role", which stays asserted |
| correct a triple of `:imatinib` | four rows under `:glivec`, all "inferred" |
| open a large version that only added, and is no longer kept | every term a "removed term" |
| discard a draft that has had another change | it is discarded |
| sign out in one of two tabs | the other stays signed in |

The first four have one cause. The page was given the difference between two *canonical closures*, and guessed the rest. That difference has no row for an edit that leaves the closure alone, nor for a move
from one graph to another, and it names a clique by a member that the curator may never have heard of.

## Where the asserted changes come from
| option | verdict |
|---|---|
| The page shows the update that it has sent. | Right only for its own edits, and not for a draft of files, withdrawals and `DROP`. |
| The node lists the rows of the draft's batches. | A release has millions of rows of which few change anything, and a withdrawal or a `CLEAR` has none. |
| Compare the entries flagged as asserted (`Request::Differing` does that already). | Misses a move between graphs, which for a biobank may be the move from a private graph to a public one. |
| **Compare the quads of the two closures.** | Chosen. It is the same for drafts and versions, and for every kind of request. |

Only a triple with a quad in a segment that the two do not share can differ, so the cost follows the change: one quad among 40,000 takes under 100 units of work in `query/tests/suite/diff.rs`. As with the other patches, text has
the last word, and across a rebuild all quads are read. For OBIB's first version on a busy machine and a dev build, the 25,900 asserted rows took 0.25 s, the 29,671 inferred ones 0.36 s, and all 55,571 together 0.14 s. Those are single runs.

## Which form the inferred rows have
We first meant to keep the canonical form and rename its rows to the names that were written. That makes false rows: when `:glivec owl:sameAs :imatinib` is deleted, "`:glivec` no longer inhibits" is true, and the same under `:imatinib` is not.
It also needs the set of all asserted changes in memory, to know which canonical rows they stand for. The expanded form needs neither: a row is inferred unless the version that has it asserts it in those very terms.
Its price is a row for each alias. The page folds the aliases of a written subject into one sentence, if the node says that they are aliases both before and after. A change of a clique with thousands of members can still fill the 32 MB that the page reads.

The small steps of the change log do not hold the two parts. They would take more room in the catalog, and a purge would have to learn that a step which removes no fact may still quote a deleted quad.
So the two forms get 410 where a step's rows would be needed, and the page then shows one list and says why.

## "Restrictions that stay asserted are listed as removed"
Those rows were true. An ontology has a blank node for each place where it writes an expression, so "blood specimen" lost its parent's copy and kept its own. The node is right to list them, and a reader cannot tell the two apart.
The page asks the other side for the subject's expressions, compares them by structure as a term's page does, and leaves out the copies: 2 of the 10 inferred rows of "blood specimen".

## "Every term is removed"
Our first guess, that the test for a missing term failed on a dropped version, was wrong: 30,000 new triples and OBIB's first version both showed rightly. It takes new *aliases*. They rename cliques, so the canonical patch removes
all their facts and adds them again. Deletions come first, the page reads 32 MB, and so it saw only those. It then took a label and a type that go for a term that goes. That guess is deleted, since it also failed on a term that
only loses those two. A term is now new or removed only if the version that should lack it says so.

## Discarding
The page compared the number of changes itself before it published, which left a gap, and not at all before it discarded. Both requests now take `if-changes`. The catalog already refused a discard by that number for confined tokens, so the
check holds at the command's place in the log. A preview that is cancelled or left passes it too. It is not required, since scripts discard drafts that they have never looked at.

## Signing out
A token lives in its tab's session storage. A message between tabs misses one that is asleep or shows another site. A mark in the local storage is wiped whenever somebody else signs in, and moving the token there would keep it after the
browser is closed. So there is a message for the open tabs, and for the others a cookie with a random number that each signing out changes. The browser keeps each node's address apart, so tabs of another node stay signed in.

## Smaller things from the same walk
- **Undo** is kept in the tab's session storage, beside the token, so it ends with the sign-in. A button on every batch's page would outlast more, but would put the withdrawal of a whole night one click away.
- **A violation's limit** is in the node's report, as `tessera:limit`. The page could not look it up in the shapes, since most property shapes are blank nodes and it has no parser for Turtle. A default `sh:resultMessage` would have hidden whether the author wrote one.
- **Terms that came and went** are counted by asking the other version about each subject whose rows all have one sign, up to 20,000. Beyond that the figure says "at least", and without that version "unknown".

## Checks
Beside the tests, 70 random requests on three nodes (updates, `DROP`, `MOVE`, withdrawals and changes of rules, half of them in drafts, with three purges) gave 1,300 rows. All equalled the difference of the versions' queried quads and exports.
Each browser test of the six cases failed on 0.5.
