# What the gate takes for new

**The problem.** The gate compared sets of shortened results, lists that were cut at 64 and at 50,000, and cliques by one member's name.
So it let new faults through, and its verdict on a merge depended on which member the engine had elected.

**Violations.** A result is known by its constraint, target, focus node, path and value, and by the language, the other value or the whole solution that it came from. Each old result excuses one.
To count alone would let a draft mend one and bring another. Messages are no part of it, since they follow from the solution.
A count or a sum is [new only if it moves away from its limit](bugs/drafts-gate-refuses-partial-mend.md).

| a fault of a clique is old if | |
|---|---|
| its representative had it | That was the bug. |
| any member had it | A wrong `owl:sameAs` then makes a sound patient contradictory, unseen. |
| every member had it | Each further name for a faulty thing is refused, though nothing that was sound is harmed. |
| **every member that the earlier version knew had it** | Built, for contradictions and for shapes with `--infer`. |

A term keeps its id when its last triple goes, until a rebuild. So "knew" means that it had a triple, or the verdict would depend on that.

**Contradictions** are streamed. Two versions with the same ids need only the facts that the later one alone has stored. But a merge into a contradictory clique stores no new fact, so then all are gone through.
A report lists the first 64 violated rules, and up to 64 more that have new contradictions. So a list that is cut still has a new one, if any is.
