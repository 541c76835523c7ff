# An index of labels

## The problem
A search read every label: 0.3 s at 1.5 million, so seconds at 15 million, for each key that a curator types. It did not fold accents, and found no ids.
The main job had no CPU or disk to spare for an index: at most 2% of a first run, and 5% of a night.

## When it is built
- **With each segment, as a section of it.** Every run and every merge pays, in every copy, backup and upload, whether or not anybody searches. Segments of 0.3 would need the scan too. Not built.
- **By the first search that needs it** (chosen, `query/owner/labels`). It lies in nameless files until its segment is closed. Runs, merges and the format do not know of it, so there is one way to search, whatever wrote the segment.
  After a night only the new segments are indexed. A request makes one *piece*, of about a tenth of a second, and asks to be called again, so the usual limits and cancellation hold, and no work is lost.

The price is the first search after a node has started: about a second of CPU for a million labels, on all the cores.

## What it is
Searches also find parts of words, which rules out a sorted list of words. Lists of trigrams would have to be sorted, and merged in full before the best few are known.

A piece has its folded texts in groups of a kilobyte, **the shortest first**, and a signature sliced by bits: each pair and triple of bytes, each word and each start of a word chooses some rows, and sets its group's bit in those.
A search reads a few rows, and then the groups that all of them name. Within a rank the best labels are the shortest, so it stops at the first few.

Ids have a second index of the same kind, over the ends of the IRIs of labelled things. Only a search for one word with a digit makes it.

## Figures
The best 20 of 15.3 million labels (the NCBI taxonomy's, ten times over with changes), on one node, through HTTP. CPU time of the node and its sandbox, on a crowded machine:

| | ms |
|---|--:|
| the first search; the first for an id | 15,700; 4,200 |
| `zzzqx`, which nothing has | 7 |
| `d`, `dro`, `drosophila` | 11, 17, 14 |
| `sjogren`; an id | 12; 11 |
| `drosophila mel`; `sophil` | 34; 40 |
| `qx`; `homo virus` | 117; 150 |

Both indexes together took 1.06 GB of files, and the node's memory peaked at 222 MB.

## What went wrong, and what is left
The first version took labels to be short, though one may have megabytes. The amount that is read at once now follows their size, and a very long label sets all the rows without being cut into triples.

Two common words that are rare together, such as `homo virus`, are the worst case: many groups have both, in different labels. Smaller groups would help those and enlarge the index.
The index is not kept across a restart. Naming its files would do that, but they would need their own checks, and their own part in a purge.
