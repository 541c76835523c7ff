# Limits of erasing and confinement that stay

The review of 0.4 listed these. Each mend below was worked through against the code, and none was built.

## What a purge does not reach
- **Ids, graphs' names, rules and shapes.** Versions list batches by id for good, and blank nodes take their labels from it. `erase` [names such a place](bugs/erase-silent-on-names-that-stay.md).
- **Hashes confirm a guess at a whole batch.** Without the hash, a late retry of an erased batch could not be told from other content.
- **A name within a longer literal.** To delete by substring would take `donor-70` with `donor-7`. A literal that is exactly the IRI now goes, and longer ones are named.
- **Logs.** The review found no erased term in them, with seven kinds of request.

## A damaged file that is put back
A running node now reads it within seconds. But a damaged last copy still has to be either kept, or deleted with the rest of its batch. [The entry](bugs/purge-missed-stray-sectors.md) says why it is kept.

## Tokens
- **Unnamed tokens with the same rights shared their batches.** Such a token [now needs a name](bugs/access-unnamed-writers-share-batches.md).
- **One grant without `--dataset` opens everything.** Grants add up. If the narrowest won, an administrator who joined a study's group would be locked out.

## An alias that only a hidden graph gave
Take two clusters that differ only in a hidden `owl:sameAs`, and erase with `--block` in both. The block must refuse a write of the alias in one, and nothing may refuse it in the other. So either the block or promise 7 gives way.
The narrowest mend lets an alias bind a confined writer only if it was erased from a graph that she reads, which she has seen anyway. But then her first delivery of that donor brings an erased person back, with a 201. So the block stays.
