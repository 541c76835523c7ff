# Taking batches in

**The problem.** A batch may be many gigabytes, must be on three disks before it is acknowledged, and must leave nothing behind if
it fails. At the design load every machine receives 60 million triples at once over a link of about 160 MB/s.

Timings are from a release build of c6010bc on one 32-core machine whose load average was 70 to 100 from other work: five nodes of
four workers on loopback, sharing one disk. Nothing here was measured on separate machines.

## Where text is parsed
The plan was to send pieces of text to other nodes whenever the receiving node's cores were all busy and theirs idle. That was
written, with a fallback for a node that fails, and deleted before it ever ran, when the parser's first figures came in: one core
parses a 32 MiB piece of LUBM in 25 ms, and the link needs 200 ms to send it. I had assumed oxttl's 1 million triples a second.

So the receiving node parses, and what is spread over the cluster is the chunks, and with them all loading and reasoning.

| | |
|---|---|
| one batch of 20 million generated triples, 3.17 GB, to its acknowledgement | 3.2 to 3.4 s in three tries (930 to 980 MB/s) |
| CPU time of the receiving node for it | 9.7 s; a profile is flat, led by the parser at 15% |
| its peak memory after three such batches | 558 MiB |
| stored, one copy | about 5 bytes a triple |
| a batch of 100 triples | 13 to 18 ms |
| 50 nodes on this machine, each piped a fiftieth of 37.5 million triples | 10.1 s, the generators included; no retry |

One node thus takes text six times faster than that link carries it. Turtle and RDF/XML are parsed by one thread for each upload, as
finding a place to cut them is parsing; they were not timed.

## Slow and dead holders
A chunk goes to the three best-ranked machines at once. One that fails is replaced by the next at once; one that takes a second longer
than thrice the others is raced by it. The loser is ranked last for ten seconds, or every chunk would wait for it again.
With one of the five nodes stopped just before the upload, the batch above took 3.9 s.

A holder may also die after confirming, long before the upload ends. Failing the upload for that would make large batches ever less
likely to succeed, so lost copies are made up from the others just before the catalog is asked.

## What "the same content" means
Only reasoned about: a hash of the request's bytes would call the same file a conflict when it is compressed differently; a hash of the
text would run on the one thread that reads the stream; a hash of the chunks would change with their encoding. A sum of hashes of the
triples has none of these faults, and takes 2 to 4% of the profile. Two texts with the same triples count as the same content.

## Answering early
A mistake in line 3 of a long upload is known at once, but closing a socket that the client is still writing to resets it and loses
the answer. The node answers, and then reads on for up to 30 s.
