# A tenth of a second at the end of most runs

**Seen.** A night of the generated graph of 16 million triples took 1.2 times as long as in 0.3, with less CPU. On a quiet machine, with four nodes of two workers, the phase `finish` took
113 to 120 ms in seven of nine nights, and 15 or 19 ms in the other two. In 0.3 it took 12 to 29 ms. The nights took 0.46 to 0.63 s, against 0.36 to 0.52.

**Cause.** The first worker to end the last round asks whether there is another changeset, and it held a lock while it waited. The other workers need that lock to hand over their round.
That did no harm until the coordinator began to let [the last checkpoint bring the answer](../resident-engine.md#where-the-rest-went). Each then waited for the other, until the coordinator
gave up after 100 ms and asked the catalog.

**Why it was missed.** Updates were timed on nodes of one worker. We also had a likelier suspect: the process that was no longer started ahead. But `start` takes 15 ms at most.

**Fix.** The lock is taken after the answer. No test covers this, since all that differs is the time.
