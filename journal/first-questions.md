# Counts and searches without an index

## The problem

At 3 billion triples, `COUNT(*)` of everything ran out of its 60 s, `SELECT DISTINCT ?p` and counts by predicate ran out of 15 s, and
counts by class took 13 s. Every match was read, and every object that might be in a clique went to the reader, which asked for its size.
There was no search. Neither may make a night slower.

## Counts

- **Keep the counts up to date in each run.** Not built. A merge of two cliques changes the count of every predicate that touches
  either, so a run would have to read their triples from both ends, and deletion would have to do it in reverse.
- **Count where the data lies** (chosen, `query/totals`). A stored triple stands for `(1 + a)(1 + b)` triples, where `a` and `b` are the aliases of its
  ends. The `1` is in the blocks' headers. The rest involves only triples of cliques, which their owners read. For the largest classes,
  a first pass bounds what each partition has left out, and a second counts only the classes that can still be among them.

5 million generated triples on three local nodes of two workers. The machine was overloaded, so these are CPU seconds of all
nodes together, the range of three runs. The old binary is a7eaf67. Both gave the same two totals, and the same count for the largest class.

| | before | after |
|---|---|---|
| `COUNT(*)`, which is 1,392,469,039 | 4.7–6.9 | 0.24–0.28 |
| `COUNT(*)` of `rdf:type` | 1.0–1.2 | 0.09–0.10 |
| the 20 largest classes | 0.79–0.93 | 0.22–0.23 |
| all 8,720 classes | 0.80–0.97 | 0.17–0.24 |
| counts by predicate | 5.1–5.6 | 0.24–0.31 by the clock |
| `DISTINCT ?p` | 0.55–0.60 | 0.01 by the clock |

What is left grows with the triples of things that have aliases. With `infer=false`, or within a graph, every match is still read.

## Search

- **An inverted index in each segment.** Not built: every night and every merge would pay for it, and a purge would have one more thing to erase.
- **A filter**, `CONTAINS(LCASE(?label), …)`. Each label's id goes to the reader and back to its owner: 5.3 to 5.9 CPU seconds on the second data below.
- **Each partition reads its own labels** (chosen, `query/labels`). A literal's text and the triples that have it as object are in the same partition.

`tessera search` on the same nodes, in seconds by the clock, with the machine still overloaded:

| 10 million triples | words that match nothing | a common term | `a` |
|---|---|---|---|
| UniProt through `multiply.py`, whose copies share their labels | 0.03–0.06 | 0.09–0.10 | 0.13–0.14 |
| 31 renamed copies of the Gene Ontology, with 2.1 million different labels | 0.30–0.32 | 0.46–0.57 | 0.50–0.71 |

The second costs 0.7 to 1.0 CPU seconds, so an index will pay at about ten times as many labels for each core.

## Wrong guesses

- **That few different labels is the easy case.** The first `tessera search` was one query, which sorted all things with a matching label. On the
  UniProt copies `a` has 322,162 of them, and it took 7.3 to 8.0 s. Now the labels are found first, and then a few things for each.
  `--limit 1000` still takes 10 s there.
- **That a prefix is only a record**, like a batch's id. `@prefix donor: <x:jane-doe>` spells out a term, and stayed in the catalog after a purge.
  Clearing it there was not enough: a scan of the disks found it in the history files, which are only appended to. A purge now has those
  written anew. It forgets all earlier prefixes, since to keep the harmless ones it would have to search the dictionaries for each.
