# Switching mechanisms off

## The problem
The engine had 22 special mechanisms, and nearly all that were ever tried had stayed. Each is now switched off in turn, and goes unless it gains 5% somewhere.
Those that are meant for many machines were timed on 50 virtual machines of 4 cores with 3 billion triples, behind switches in a throw-away build of 29ef0f3.
Ordinary nights there took 7.0 to 7.7 s.

| mechanism | without it | |
|---|---|---|
| **withholding** candidates until a hub subject is known | A night that gives one new subject 75 million triples took **19.3 and 20.7 s, against 2.8 and 3.1**. Its owner did 50 times the mean work. | stays |
| **rows and columns** | Nights took 9.6, 9.6 and 7.7 s, against 7.7, 7.0 and 7.2. On 16 machines no difference showed. | stays, until 200 machines have been timed |
| **going round timely's exchange** | [A night is a sixth longer.](exchange.md#timelys-own-edges-timed-at-last) | stays |
| the **cork**, which made one packet of mail and progress | 7.03 s against 7.72 and 7.18; a median round of 63 ms against 64 and 63 | deleted, 8d9b8f0 |
| **common sets**, which all workers knew by a number | With the next one and withholding off, 7.18 s against 7.18. A night ships 8% more bytes. | deleted, 331ac41 |
| the **sampler** that estimated how many new triples each rule added | It never sped anything up. A report still says what each rule derived and cost, and what each predicate gained. | deleted, 331ac41 |

**A wrong guess:** we expected to delete withholding, since it changes under 0.5% of the work in one process. With 200 workers it is the difference between one of them sorting a flood and all of them.

Deleting common sets gives up a figure of 0.1: the late rounds of a generated night ship about 20 entries for each new fact again, and not 1.4. They wait for the network's delay, and not for its speed.
