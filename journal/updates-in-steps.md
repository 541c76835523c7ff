# An update whose later operations read

## The problem
Such a request was a 400. rdflib sends one for any transaction with a `remove` after its first change, and ten W3C tests were excluded for it.

## Options
| | why not, or why |
|---|---|
| Lay the earlier operations' triples over the version, in the evaluator | A later operation would not see what follows from them. |
| Save each operation in an ordinary draft, and publish that | The request becomes several batches, so one withdrawal or one retry no longer covers it. It would pass the gate and reach protected graphs. A crash leaves a draft that anybody may publish. |
| **Use a draft only to evaluate, and save all chunks as one batch** | Chosen. Retries, `If-Match`, `wait=false`, protection and serializability are the code that every update has. |

Only the last was built. Its price is that the live run does the steps' work again.

## The scratch draft
It belongs to a job, and the catalog discards it with that job, so a crash needs no cleaning up. For an update in a curator's draft it begins as a copy of that draft's
closure, under a new number, and shares its files. Rather than teach refills, purges and publications about shared chunks, the catalog discards the scratch draft as soon as any of them touches what it began with.
The update then starts again, as if it had been overtaken.

The first version hung when a draft with such an update was published on a later base. A publication let only its own draft run, and was itself waiting for the run of a scratch draft.

## What it depends on
The union of the steps' footprints is not enough. Another writer's `:Gene rdfs:subClassOf :Locus` implies nothing on the base, but changes what step 2 finds if step 1 has added a gene.
So any change counts as overtaking, and the update makes its reservation after the first such try instead of the fifth.

Four of the W3C tests then counted 0 for 1. The fault was the test's: it named the graphs that were there at the start with `using-named-graph-uri`, which hid those that the request makes.

## Not done
- A step that changes nothing costs no run, but every other does, even if it cannot reach what the next one reads. `query/influence` could tell.
- Datasets have no drafts, so in a dataset it is still a 400.

## In a dataset
At first a later operation that reads got 400 there, since a draft's closure has all graphs. Now the scratch draft notes the dataset. Its run begins from the dataset's closure, follows its rules, and
leaves out other graphs by the filter that a dataset's own run uses. To evaluate on all graphs and hide rows afterwards was no option: what follows from a hidden triple would show.

One wrong guess: that dropping a dataset drops its closure at once, and would so end the scratch draft. The update's own job holds that closure, and the update ran to its end. The draft now goes when the dataset does.
