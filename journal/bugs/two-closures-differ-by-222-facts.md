# Two closures differed by 222 facts

**Found by** the [trial of three nights of patches](../dumps-on-many-machines.md#patches-the-hosts-were-slower-not-the-code): 0.5 and 0.6 ended 222 facts apart, of 29 billion, on the same files. It stood as a suspected wrong closure.

**Cause.** The benchmark, and not the engine. A generated night says of some old proteins that they are `Reviewed`. One in eight was so already, and the same night deletes one in 800 of the old triples.
For a triple that is both added and deleted the later batch wins, and each of 48 senders sent its patch as soon as its own additions were saved.

**What is shown.** Every line that a night of seed 53 adds was looked up among those that it deletes:

| triples | night 1 | 2 | 3 | in all |
|--:|--:|--:|--:|--:|
| 20 million | 1 | 0 | 4 | 5 |
| 120 million | 13 | 12 | 16 | 41 |
| 1.2 billion | 143 | 105 | 105 | 353 |
| **12 billion, as in the trial** | 1,519 | 1,523 | 1,503 | **4,545** |

At 12 billion all of them say that a protein is `Reviewed`. Such a triple brings two more facts: its class's restriction, and `curatedBy`.
The three nights of 20 million were then sent to one node in three orders, as 8 files of additions and 8 patches a night. Blank nodes were given IRIs, so that a fresh load could be compared.

| order | facts | fingerprint of 0.5, 0.6, 21f3c8a3, its rebuild, and its fresh load of what the order leaves |
|---|--:|---|
| all additions, then all patches | 46,460,256 | `bd53a238` in all five |
| sender by sender, each its additions first | + 6 | `724a3779` in all five |
| all patches, then all additions | + 15 | `902eb1f4` in all five |

So one order gives one closure in every release, and the order alone moves it by three facts for each common triple. In the trial it could move it by any multiple of 3 up to 13,635, and 222 is 3 times 74.

**What is inferred.** That just these triples made the 222. The machines are gone, and with them the order of their batches and both closures. It takes 74 more of the 4,545 to have been added last in one run than in the other.
That needs only one sender to be done while another is still sending, on machines whose speeds differ by a factor of two.

**Fix.** `benchmarks/trial.py` and `tessera bench` send a night's patches once all its additions are saved. The generator writes what it wrote. The upload of such a night now waits for its slowest sender twice.

**Test.** `a_triple_that_a_night_adds_and_deletes_is_as_the_later_batch_leaves_it` sends such a night in both orders, and holds each against the reference and a rebuild. It shows the cause. No test races the benchmarks' senders.
