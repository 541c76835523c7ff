# Confined tokens, the provider's tokens, and reads in the log

## The problem
In a trial with a biobank's data, a `read` token exported everything, and a curator's token dropped somebody else's graph. A `CONSTRUCT` of 21,000 identifiers
left no line in the log. An RS256 token got `InvalidAlgorithm`, and one token could not be revoked.

## One reach, and a closed door
A token's claims, or the grants of its groups, become one `Reach`. `access/doors.rs` lists what each route shows, and any other route is closed to a confined token.
The OpenAPI description says the same in `x-confined`, and a test sends all five methods to every path, so the two lists cannot drift apart.

Release 0.3 ignores claims that it does not know, so it would take a confined token for a free one. Such a token therefore names an audience, which that release's library refuses.

## Writes are checked by their rows
There are six ways to write, and the URL of most says nothing about the graphs. All of them end in chunks, so the check is made there, once. It also covers a retry.
Otherwise a 200 would confirm a guess at another's batch.

A `DELETE` without a graph removes a triple from every graph.

| option | why not |
|---|---|
| Refuse it | The console's edits, and most people's, are written so. |
| Refuse it if any other graph has the triple, as for protected graphs | The 403 tells what a hidden graph holds. And after a later withdrawal it could reach a graph that it did not reach at first. |
| **Name the graphs that hold the triple in what the token reads** | Chosen. It makes the update one that reads everything, so it is evaluated again if another change overtakes it. |

A triple that no graph holds is deleted from a graph of the token's own, to no effect. Without that row, `still_holding` could not count a derived triple.

## Which batches a token with datasets sees
At first: its own, and any other whose graphs it could all read. The test with two clusters failed on that. A file with public and hidden rows was listed only by the cluster
in which it had no hidden rows. Now it sees its own, and the replacements of its graphs, which can have no other rows.

## Batch ids are common to all
A writer who gets 409 learns that an id is taken. Two ways to hide that were thought through, and not built:

- **A namespace for each token's name.** A token without `--name` has a random one. So after a renewal a retried id would take effect again, which breaks a promise that matters more.
- **Another id only on a collision.** Proofs name their batches, so the changed id would tell the same.

A namespace for each dataset would survive a renewal. But a pipeline that is given a confined token in the place of a free one would then send its files again, and double their blank nodes. So that was not built either. [The first was built later](closing-the-leaks.md#batch-ids).

## What a trial with a confined token found
The test with two clusters tries each route, but not each parameter. Reading the routes' parameters, and trying them against hidden graphs, gave these.

| leak | mend |
|---|---|
| An empty replacement with `since=N` got a 412 that named the next batch with imports, in any graph. So a writer could list the file names of hidden releases. | An unknown batch counts only if it adds to a readable graph, and is not named. |
| The record of a readable replacement listed its imports outside the dataset, which include what those import. | Only readable ones are listed. |
| After a purge, `undone-by` gave an empty entry for each later replacement or patch, and so counted the hidden ones. | It gives one. |
| The gaps in `sequence` counted all batches. | The known batches are numbered afresh, from a million times their version. The test with two clusters now compares `sequence` too. |

Plain ranks from 1 would make each acknowledgement read all sealed records. The version alone would not do, since `tessera ingest` orders the batches of one version by `sequence`.

A hidden deletion from every graph, withdrawn in a purge's own version, cost every dataset's follower a 410. Now it does so only if the dataset has changed since the deletion looked for its triples.
Comparing the stand-in's size with the last version's would cover the rest, but sizes are of the canonical form, in which a new triple and a merge can cancel out.

One more leak was found and left. A TriG file put two blank nodes into a readable graph, and one of them into a hidden graph too. After a replacement with the same triples, just that node had a new label.
To keep the label would tie the hidden facts to a node of the new release, perhaps the wrong one. To keep no labels in a dataset's graphs would delete and add every OWL restriction with each release.

## Revocation
By name, and until it is undone. Revoking only the tokens issued before the command would let a name be used again, but would rest on the clock of whoever makes tokens.

A node's copy of the catalog may lack the revocation. To ask the leader in the guard would add a round trip to every look-up. But a read asks the leader for the latest version anyway.
That answer now also counts the changes of access, the read waits until its node has them, and the guard checks the caller again before the answer leaves.
A change cannot be taken back, so it does pay the round trip, on clusters that have a secret.

The first test of this paused one of three nodes while a batch had three copies. It could never pass, since a revocation is acknowledged only when as many history files have it.
It now runs with two copies, and asserts the same.

## The provider
`jsonwebtoken` was there already, and reads JSON Web Keys. So was `reqwest`. Discovery is two requests, so no crate was added; `openidconnect` was not tried.
One task fetches the keys, and a request with an unknown key waits for its next fetch. So made-up tokens cause at most one fetch a second, and the first token with a new key is not refused.
The browser trades its code at the provider itself. Through the node, a route without a token would have made requests.
The tests run against the npm package `oidc-provider`.

## Reads in the log
The sandbox counts rows as it writes them, and sends the count with each piece. So a client that hangs up just before the end is logged with its rows too.

The node's CPU time for one look-up, over 3,000 in an unoptimised build on a busy machine: 1,873, 1,740 and 1,760 µs without the log, and 1,920, 1,840 and 1,463 µs with it.
That is within the noise. A line has 250 bytes.
