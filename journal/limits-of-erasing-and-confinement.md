# Limits of erasing and confinement that stay

The review of 0.4 listed these. Each mend below was worked through against the code, and none was built.

## What a purge does not reach
- **Ids, graphs' names, rules and shapes.** Versions list batches by id for good, and blank nodes take their labels from it. `erase` fails and names such a place if it has the whole term.
- **Hashes confirm a guess at a whole batch.** Without the hash, a late retry of an erased batch could not be told from other content.
- **A name within a longer literal.** To delete by substring would take `donor-70` with `donor-7`. A literal that is exactly the IRI now goes.
- **Logs.** The review found no erased term in them, with seven kinds of request.

## A damaged file that is put back
A running node learns of it only by reading it. To watch the folder would shorten that, but a damaged last copy would still have to be either kept, or deleted with the rest of its batch. [The entry](bugs/purge-missed-stray-sectors.md) says why it is kept.

## Tokens
- **Unnamed tokens with the same rights share their batches.** With a holder each, a renewed token would send every file a second time, and double its blank nodes. `--name` tells the two cases apart.
- **One grant without `--dataset` opens everything.** Grants add up. If the narrowest won, an administrator who joined a study's group would be locked out.
