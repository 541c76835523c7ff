# An audit takes more than a tiny node can lend (not mended)

**How it shows.** `memory-audit-on-tiny-node`: on a node of 192 MiB, reasoning lends an audit 48 MiB. An audit of 1.5 million triples took 122.

**Tried and taken back.** A check's portions have fixed sizes: 2 million hashes of terms before any go to disk, half a million triples for each round trip, and 8 million hashes of quads for each sorted run.
We guessed that these make the peak, and made all of them 16 times smaller on such a node (the commit "Audit in smaller portions on a small node"). The audit then took 121 MiB.
With `--fingerprint-only` it took 40, so the peak lies in what only a full audit does: checking quads, applying the rules again, proving, and reading the chunks. Each figure is one run.

**Next.** Measure those steps apart. A chunk is decoded whole, and gets several lists with an item for each triple.

**Second attempt.** The node's memory over time shows three peaks. Pages of 131,072 terms or entries take it to 55 MiB, applying the rules again to 100, and checking a chunk to 121. A chunk's triples are now looked for in portions,
after which the audit takes 95 MiB. To reach 48, owners would need smaller pages, and chunks would have to be decoded in parts. Neither was built.

Neither attempt shrank the cache of look-ups (`proof/lookups`, 2 million items) or the triples to which the rules are applied at once. Those are the likely cause of the second peak, and have not been tried.
