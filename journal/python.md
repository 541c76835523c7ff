# tessera from Python

## Where the engine runs
The leanest design has no extension at all: `reason` starts a cluster of one node in a temporary folder, and is then `connect`. Since `connect` exists, that could be timed.

| three runs, at a load average of 230 on 32 cores | a node of its own | in the process, with PyO3 |
|---|---|---|
| the closure of the example | 0.49 to 0.70 s | 0.02 to 0.04 s |
| an `ASK`, median | 19 to 26 ms | 1.5 to 2.9 ms |

A node also opens ports that any user of the machine can reach, and cannot take back an interrupted `extend` without a rebuild. So the engine is in the process.
Its segments never change, which makes `extend` all or nothing for free, and lets queries go on meanwhile.

`connect` does run the `tessera` command. It is in the wheel anyway, and has the retries, the ids of batches, the imports and the prefixes, which a client in Python would have to repeat.
The price is the 20 ms above. Both sides answer in the same text, so one piece of code makes frames and proofs, and nearly every test runs against both.

The wheel is built by setuptools-rust, which takes an extension and a binary together. Putting the command inside the extension would have saved 17 of 80 MB, but a node starts
copies of its own executable, and that would have been Python.

## Ctrl-C
The engine already had a flag by which a failed worker stops the others at their next exchange, so the host may now supply that flag. We guessed that exchanges come often enough.
They did for a product (stopped in 0.02 to 0.8 s) and a transitive closure (0.1 s). But a join of 200,000² pairs that all fail a test sends nothing, and never stopped. Joins now look at the flag
wherever they count their work. A symmetric and transitive predicate over 200,000 terms still took 26 s to notice. Rather than hunt for every such step, the caller
waits one second, and then leaves the thread to end by itself.

## Workers
A core each is wrong for small data. Under `owl-rl`, in seconds of CPU:

| workers | 1 | 4 | 8 | 32 |
|---|---|---|---|---|
| wine, 2,709 triples | 0.14 | 0.35 | 0.77 | 4.8 |
| one triple added to LUBM(1) | 0.012 | 0.031 | 0.064 | 0.39 |

So there are 4, and one more for each 4 MiB of input.

## Beside owlrl and reasonable
`benchmarks/from_python.py`, with owlrl 7.6.2 and reasonable 0.4.4. tessera had `owl-rl` and `owl-rl-restrictions`, which together are what owlrl does. The machine was busy, so these are seconds of CPU, of all
threads: the range of three runs, and one run of owlrl.

| | triples | from a file: tessera | reasonable | owlrl | from rdflib to rdflib: tessera | reasonable |
|---|---:|---|---|---|---|---|
| wine and food | 2,709 | 0.21 to 0.32 | **0.06 to 0.09** | 17 | 0.43 to 0.54 | **0.30 to 0.33** |
| OBIB | 25,892 | **0.38 to 0.58** | 0.62 to 0.72 | 329 | 2.2 to 3.1 | **1.0 to 1.7** |
| LUBM(1) | 100,836 | **0.46 to 0.60** | 2.5 to 3.3 | 78 | **3.5 to 4.1** | 5.4 to 7.4 |

From a file, tessera ends with its own store, and the others with rdflib's terms, so the last two columns are the fairer ones. Most of their time goes to rdflib, and grows with the closure: for OBIB, tessera
gives 139,596 triples and reasonable 47,033. On the smallest input tessera loses either way.

As a check we counted the memberships of named things in named classes. tessera and owlrl agree on all three. reasonable agrees on two, and on LUBM has 39,434 of 39,981, as tessera has without `owl-rl-restrictions`.

## Left
Each `extend` adds segments that are never merged. One triple cost 12 ms on average over the first 40 calls and 16 ms over the third 40, so thousands of calls would be slow: collect the data first.
