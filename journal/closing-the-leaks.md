# What a confined or revoked token could still learn

## The problem
The manual listed things that a dataset "cannot hide". Most of them could be hidden, and a leak is a fault even if it is documented. An independent comparison of two clusters
that differ only in hidden graphs showed taken ids, the numbers of runs, and the labels of blank nodes. Only the chosen options below were built, so there are no figures for the others.

## Batch ids
A writer got 409 for an id that a hidden batch or draft had, and could take an id before its owner did.

| option | why not |
|---|---|
| Another id only on a collision | Blank nodes take their labels from the id, and proofs name it. Two first uploads would also race for the plain id. |
| Ids of its own for each set of rights | Two writers of one dataset still take each other's ids, and a changed grant makes every retry take effect again. |
| **Ids of its own for each holder** | Chosen. The catalog has the id, `~`, and 16 digits of the hash of the holder's name. No stored format changes. |

[This had been rejected](confined-tokens.md#batch-ids-are-common-to-all), since a renewed token may have another name. So a name now has a holder, which is its part before `~`.
`alice~2` follows a revoked `alice`, and a token without `--name` gets a holder that is made from its rights. A pipeline whose free token is replaced by a confined one of the same name
still finds its old batches, since an id that it knows is used as it is.

`tessera ingest` makes chunks with labels from the id that it chose. I first counted on its falling back to text after a 400, but a stream does not. So the node rewrites the start of those labels in place.

A token that is confined only to graphs may list every batch, and shares its ids with the free ones. It may not use an id with such an ending.

## A blocked term cannot be hidden
Whoever can write a triple and read it back learns whether it was let in. To accept the batch and drop the row tells the same, one request later, and loses data silently.
So either the person can come back, or a writer can test a guess.

To block a person only for the writers who could see them would close the leak. But the next delivery through another dataset would then bring them back without a word. That is worse, so the block holds for everybody.
What could be taken away is the link between *blocked* and *was here*:

- `erase --block` of a term that no batch has now blocks it too. Before, only those were blocked who had been found.
- The refusal no longer says "erased".
- Each refusal is a warning in the audit log, with its sender. So guessing leaves a trace, and so does a source that still sends the person.

An alias that only a hidden `owl:sameAs` gave is still blocked, and a writer who guesses it can tell.

## Blank nodes that a hidden graph shares
A replacement gave a node a new label if any other graph had it, since that graph speaks of the earlier release.

| option | why not |
|---|---|
| Keep no labels in a dataset's graphs | Every OWL restriction of a public ontology would be deleted and added with each release. |
| A new label, which the dataset's loader maps back to the old one | A confined writer's updates would have to be mapped forth again, and differently for each dataset. |
| **Count another graph only if every dataset with the replaced graph has it too** | Chosen. |

The price: a hidden fact stays attached to a blank node whose visible triples did not change, just as if the release had been sent as a patch.
Which of several equal structures was kept went by the order of ids in the closure of all graphs. In a dataset's graphs it now goes by the labels.

The numbers of unlabelled nodes in a file of several graphs still count the hidden ones. They are part of the hash that tells a retry, so changing them would turn retries into conflicts.

## Followers across a purge
A purge took the waiting changes into its own version. If any might delete, every follower got 410, even one that was waiting. For a dataset that *might* was a guess, which hidden batches could sway.

| option | why not |
|---|---|
| A better guess from the records | Nothing but a run tells whether a replacement, or new rules, delete anything. |
| Compare the two closures before publishing | Both are read whole while all writes wait. |
| Always publish the waiting changes first | A large deletion would cost two rebuilds, and the version that a withdrawal was promised would be gone after the purge, also on clusters that nobody follows. |
| **Publish them first if a dataset might lose its patch, or if somebody has lately waited for changes** | Chosen. |

That step is recorded as any other, so it shows for each closure whether anything was deleted. A waiting follower has two seconds and the rebuild to read it. Rows that only add then outlast the purge.
A dataset's rows are recorded even if the step of all graphs is large, or the size of a hidden change would decide. A patch that only adds now counts as an addition, and needs none of this.

A follower that sleeps through a deletion and its purge still gets 410, since the `D` rows are what must be erased. So does one that sleeps through a step of over 20,000 rows before a purge.
And where nobody waits and no dataset is in doubt, a waiting replacement or change of rules is a 410 even if it deletes nothing.

## Runs and audits
The numbers of runs counted those of drafts and other datasets. A confined token now knows a run by the number of the version that it is to publish.

`verify` is open to it, without the steps, which count all chunks, and without the reasons of problems. I had guessed that it could be told the number of the dataset's own files.
The two clusters gave 14 and 16, probably because a hidden deletion from every graph can give a dataset a run. So it is told 0.

## Graphs that a token may write but not read
These came from reading the routes again. `undone-by` of a patch that deleted a guess told whether somebody had since added that triple to the hidden graph. After a purge, what was left of a batch told what others had deleted.
And a refused withdrawal of a replacement named a blocked person from the release before, with no guess at all. The first two now have fixed answers, and such a withdrawal is always a 403.

## A node without a quorum
It cannot know whether a token has been revoked. `/metrics` now gives only `tessera_ready 0` there, which `/readyz` tells anybody. The price is that a cluster with a secret has no other metrics during an outage.

`admin recover` is needed only there, and can fork the history. To accept a token that was made a moment ago would still accept one that was revoked a moment ago. So it takes the secret, which cannot be revoked.

A test now sends every described operation to such a node. It also found `/uploads` and the service description. By reading I found that `/admin/init` never looked again,
and that a change was let through to its route on a node whose catalog was still empty.

## What stays
`dataset drop` takes a dataset out of all versions. Tokens name datasets, so otherwise the readers of a narrower dataset of the same name would read the old versions of the wider one. And it is the way to take back a dataset that showed too much.

A tag is the name of a version, and as common to all as its number.
