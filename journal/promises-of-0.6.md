# The promises of 0.6, checked

A model that wrote none of the product listed [65 promises](../faults/PROMISES.md#the-list) from the requirements and the manual, and held clients' records against them while nodes failed.
It read the product's code only to narrow down a failure or to attack a fix. The check is now in the repository:

```sh
python3 -m faults promises --seed 6111 --jobs 5
```

## The result
Each run had 44 scenarios, on six cores of a crowded machine, and took 12 minutes. The builds had the profile `fast`.

| | adfce7e3, seed 6110 | dd23afa1, seed 6111 |
|---|--:|--:|
| promises held | 49 | 47 |
| broken in the record | 1 | 1 |
| broken by a [known issue](../docs/known-issues.md) | 7 | 9 |
| not checked | 8 | 8 |
| scenarios that failed | 1 | 2 |
| faults | 380 | 380 |
| requests, queries of all graphs, and commands | 51,291 | 54,866 |

Neither record has a wrong answer, a loss or a leak. The two further known issues are leaks that were found by hand, and listed between the runs.
The broken promise is that the job goes on. In the first run a full disk stalled a purge, which has been mended since. In the second, two erasures each took over the two minutes that are allowed, while one fault followed another.
One [began again](bugs/erase-begins-again-for-each-tag.md) for each of two deleted tags. The other waited behind a purge that took 94 s amid partitions.
At 1d894ab9, with the mend for the full disk, only the scenario with disks and the three of nights were run again, with seed 6112. They passed.
The whole check was then repeated with a release build of 81e43563, seed 6113 and eight jobs. All 44 scenarios passed: 47 promises held, 10 are broken by known issues, and 8 were not checked.
Only [one mend](bugs/garbage-hid-the-last-chance-of-a-purge.md) came after it.

Not checked under faults are the night at full scale, `owl-rl` and `owl-el`, the states of corrections, releases from addresses or with imports, the standards of queries and shapes, aliases of an erased person, upgrades, and loss of power.

These counts cannot be compared with those of [0.5](promises-of-0.5.md). That list had 184 finer promises, and its check modelled writes as 0.4 meant them.

## The design
| choice | why |
|---|---|
| The new clients extend those of [the nights](independent-test-of-nights.md), in scenarios of their own. | The older check outside the repository takes a release to end all edits. And the suite's scenarios keep their workload. |
| The five new scenarios are not in the suite. | Each takes two to four minutes, and on most builds of this release some failed. The suite has the checker's test, which doctors a history in 26 ways. |
| All features run at once. | Nearly every find below is an erasure or a purge that meets one other thing. |
| A promise is held only if its cases occurred. | In one short history no redacted tag was read, and the count said "not checked". |
| A known issue breaks its promise, whatever the record shows. | Otherwise a check that avoids the bug would count as evidence against it. |
| Every disk is lost in the midst of the requests, and the same clients go on with the restored cluster. | Under `admin archive --wait` the model need not know that anything has happened. Only the answers of versions that the restore has skipped go unjudged. |

## What broke
The first three could fail the suite's own scenarios, and two did so with the first new seed. The suite always uses seed 1, but a seed does not fix the timing.

| what happened | found by | now |
|---|---|---|
| A publisher's patch lost its deletions of a blocked person's rows, so those stayed asserted. | `nights-and-disks` | mended |
| With both holders of a tag cut off, a purge waited for ever, and no version came. | `nights` | mended |
| A correction of a blank address, between the last search of `erase` and its deletion, stayed for good. | the consortium | mended |
| After a purge, a source of quads took 30 triples in the place of 1,000 without `--force`. Its limit of loss for each predicate had never held. | the consortium; the second by its mender | mended |
| With two nodes cut from each other, a purge waited for ever. | the consortium | mended |
| A draft that a later night had overtaken stopped every `erase`. After the mend, such a draft kept a record's values, and `erase` said "erased". | the consortium; by hand | mended; `erase` names the draft |
| A tag that was deleted meanwhile made `erase` exit with 2, or wait for five minutes. | the consortium | it [begins again](bugs/erase-begins-again-for-each-tag.md) |
| A correction that had outlived its record stayed through `erase`. | by hand | `erase` lists it, and says "purged" |
| The same, if only a tag has it. | by hand | [open](../known_issues/erase-misses-correction-in-tag.py) |
| After a fork, a value that the other side gave to an erased record stays through a repeated `erase`. | by hand | [open](bugs/erase-misses-record-from-fork.md) |
| With one disk of five full, a purge that keeps a tag waits, and no version comes. | the consortium | mended |

Two known issues showed too, and were mended: the 409 for senders of a release that had been saved, and the refusal of a draft that was edited during a purge.
The labels that seemed to change beside that 409 were the client's doing. It went on from the wrong release, so a structure went and came back.

Three of the finds are one mistake. A run leaves out a node that fails it, but the steps of a purge tried the same nodes again, and a purge holds up every version. Each was mended by itself, so other faults may still stall a purge.

## Bringing a person back
This took about 50 minutes between other work, and not a whole hour: 35 for 171 cases that the model wrote, and 15 for 168 random histories on one node.
Each planted words in a person's triples and records, erased the person, and then searched every version, tag, draft, dataset, batch, report and disk.
The cases had drafts, datasets, tags, forks, the archive, restores, salvage, old disks, later dumps and patches, parts, tables, imports, aliases and followers. Others stopped `erase` or a write at a failpoint, or began with data of 0.3, 0.4 or 0.5.

**It succeeded in part.** Values of a person's records stayed or came back in five ways, which are in the table. Each was a value that had lost its link, or never had one. Two are open.
The person's own name came back only in these ways, which nothing was done about:

- A rule that names the person concludes facts about them, and a string with a language tag may spell their IRI.
- A draft from the other side of a fork is restored with the name in it. The runbook asks for a repeated `erase` after a fork, but this restore does not stop to say so.

Also left as it is: an erased record's IRI is taken as the name of a graph. A table's blank address comes back if the person's own row is gone from the tables, since nothing then links to it. Values that come before their link leave with their source's next whole release, but not with its patch.
That limit, and a blank alias that other triples identify, were known issues. During these runs they stood as ends of the promise, and were not counted as broken. That weakened the promise while both scripts still showed the leaks, so they are [known issues](../docs/known-issues.md#erasing) again. With the alias, 11 promises are broken by known issues, and 7 are not checked.

## Verdicts that were set aside
| verdict | why | reviewed by another |
|---|---|---|
| `erase` was refused, or waited, after two disks were lost at once. | They had both copies of a part of a tag, and the promise covers one machine. The operator now deletes lost tags, as the error says, but only after such a fault. | yes |
| A draft was "refused", and published. | `draft publish` had been killed after it had published. Repeated, it exits with 2, "there is no draft". The client now asks for the draft's batch. | yes |
| A confined token got 410 and not 403. | A token with one dataset is shown that dataset on every route. | yes |
| A write to a protected graph never ended. | A 403 exits with 1, and the client repeated it. | yes |
| A publisher's patch was refused. | It added to a graph that the source no longer owned. | yes |
| A draft was in no version. | The trial had broken off, and had not read the last records. | yes |

No slow erasure was set aside. Beside the two above, one did not end within two minutes while all nodes were restarted again and again, since each try began anew.

## Wrong guesses
- The first scene for the cut between two nodes purged small patches, and passed. It takes a release with deletions, which all nodes exchange.
- The first searches for an erased person skipped drafts and datasets, because they looked for the wrong field in the lists. Those cases were run again.
- One script was handed on before it had been seen to fail, and did not. It lacked the refused publication that moves a draft's base.
- A failed `erase` was at first recorded as an erasure, so one refusal read as seven broken promises.
