# One oversized pattern or value fails every run (not mended)

**Found by** the review of 0.4. **Shown by** `rules-large-pattern-fails-every-run`. In a dataset it [holds up nobody else](access-confined-writer-stops-all-versions.md), and a draft that has it is not published. In the live data it stops all versions.

**Cause.** A version holds every saved batch, and all that follows from them. What follows from such a triple cannot be worked out within `--memory`.

These were reasoned about, and none was built:

| option | why not |
|---|---|
| Raise the limit. | A pattern of 30 characters can ask for any amount of memory. |
| Drop the match. | The closure would lack facts, and the run would say that it had succeeded. |
| Publish without the batch. | Its acknowledgement named the version that would hold it. |
| Refuse the batch. | Whether a rule meets the value depends on other triples, which may come later. A sum has no one triple to blame. |
