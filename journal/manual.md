# The manual: tasks, messages, and tests that keep it true

## The problem
`docs/` had 20 pages and 39,000 words, sorted by feature. Each fix had added a sentence about its mechanism. The page on operations had 7,700 words, and reached
the first start after 100 lines on fractions of memory. An operator with an error in hand could not search for it, since the pages paraphrased messages. Limits lay on a dozen pages.
One test read one page, and none ran a page's commands.

## Options
| question | chosen | rejected, and why |
|---|---|---|
| layout | guides, operating, reference, internals | Shortening each page in place would have kept a task's steps among its feature's corner cases. |
| running the guides | One script for each page, from its `sh` blocks, on a cluster of one node. Comments that a reader needs anyway, `# fails` and `# keeps running`, steer it. | Transcripts with whole outputs, as in trycmd: ids, times and ports differ in each run, and the tables would fill the pages. A copy of the commands in a test would drift. |
| commands that need other machines | Their subcommands and options are checked against clap, like those within sentences. | |
| the page of metrics | From a real node's `/metrics`. | The list in the source needs a node to be built, and parsing it would miss the two metrics with labels. |
| the page of commands | 40 lines over clap's tree, which give the five options for reaching a cluster once. | The output of `--help`, or a generator that mirrors it, repeats them for each command. |
| the page of routes | One row for each operation. | Rendering the parameters and schemas too would copy the 11,000 words of `openapi.yaml`. |
| a runbook's heading | The message, with `…` for what varies. Its parts must occur in order on one line of the source, comments aside. | Numbered errors would have changed every message on the last day. |

The rejected options were judged by reading, and not built.

## The result
The pages for users, without sizing, the known issues and the generated reference, went from 34,300 words to 29,300, although about 3,000 of those are on new subjects: clients, the choice of rules, upgrading, concepts and promises.
That is less of a cut than we wanted. Most sentences that looked like clutter state something that a user can meet, such as what JSON-LD is refused or what `EXISTS` means, so they moved to the reference.
What changed most is the reading for one task: the nightly job has 450 words, and deploying 770. ARCHITECTURE.md went from 5,100 words to 2,900, and gave 1,200 to a page on speed.

Left to the modules' headers: the fractions of memory for unread answers, the budget of a deletion in detail, the steps of a purge, and how a backup names unchecked files.

The 30 tests take about half a minute on three busy cores.

## Wrong guesses
Every command of the guides worked at the first try. The mistakes were in sentences, and showed only when we tried those by hand:
- "Each command of the nightly job is safe to repeat." If no file has changed, `ingest --draft` creates no draft, and `draft publish` gets 404. The guide now tests for the draft.
- "Send a lost batch again with `--id`." It also needs its first `--graph`, or it gets 409.
- "After `admin recover`, remove each dead node", as the old page said too. With two of three machines left, that is refused.
- "`tessera report` says what a stalled run waits for." Only `tessera run`, the status and the JSON do.

So the tests keep commands, messages and links true, but not the prose. Of the runbooks, we followed those for missing voters, a lost batch and too few machines on real nodes. The others rest on the old pages and the source.

## Shorter again, for 0.6
`docs/` had 51,691 words at 0.5, by `wc -w`, and 59,851 once sources, corrections, tables and the new erasure were in. It had to end below the first.

| what was done | words, about |
|---|--:|
| The page of commands describes an option once, and names it under the other commands. | -1,700 |
| The pages for contributors lose what the code states: most failpoints, the table of planted bugs, the constants of slow links. | -2,100 |
| Loading and drafts lose their tables of cases. The imports' table followed from one sentence: an import is a release of its own graph. | -950 |
| The steps from 0.3 move to the changelog, and the method of old figures to [their entry](earlier-figures.md#timing-deletions-on-many-machines). This only moves words. | -900 |
| The pages on erasing are rewritten. | -700 |
| Sentences that two pages had, and small cuts in 25 others. | -2,500 |

We guessed that repeated options were a third of the page of commands. They were a fifth. `wc` counts a table's bars as words, so lists in place of that page's tables would have "saved" 700 more. We left that, and checked that the manual is shorter without the bars too.
The table of failpoints had to stay, since the fault tests read it.

Reading found three stale sentences that no test could: sizing said that a backup lacks `init --partitions`, which a restore does bring back; a purge was still called a rebuild; and a lost link was said to take its whole clique apart.
