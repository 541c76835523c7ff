# The promises of 0.5, checked

A model that wrote none of the fixes held clients' records against 184 promises, at f9250028. Three small mends of the command came after that: two for Python's graphs with blank nodes, and one for `backup`.
It ran all 23 scenes and 11 runs of random faults, with 168,367 requests and 364 faults. Half of that was on the release build, and half on a debug build. The check is kept outside the repository.

## The result
| | promises |
|---|--:|
| held | 140 |
| broken in the record | 5 |
| held in the record, but broken by a [known issue](../docs/known-issues.md), by the tester's reading | 37 |
| not checked | 2 |

Three of the five were known: all copies of a batch rolled back at once, holders of a checkpoint that stay away, and several old disks at once.
One is the labels of unchanged blank nodes, with datasets and in [one new case](bugs/input-replacement-after-withdrawal-renames-blank-nodes.md).
The last is that a purge drops all earlier changes. The additions since the version that it found stay readable, although they show nothing that was erased.

The figure of promises held is not comparable with that of [0.4](promises-of-0.4.md), which counted only the record. By that measure 177 held.

## Verdicts that were set aside
- Two were timeouts on the debug build of a busy machine. The same seed passed on the release build.
- Two were the new case of blank nodes, blamed on the scenes in which it showed.
- Eleven followed from the check's model, which ignored aliases in shapes under `--infer`. The tester mended the model, and nobody has reviewed that change.

The tester also reviewed what earlier testers had excused. It removed one excuse, for a drain, and narrowed another, for a 409 near a cancellation or a change of rules.

## What the round showed
Each set of testers found faults in the fixes before it. Of the last 46 finds, 15 were caused by fixes made since 0.4.
They cluster in two places: how `ingest` judges a repeated file, and a draft's copy of a batch that also goes live. Both guess an intention from the records of earlier batches, and a purge erases part of those records.
Each mend added a case to the guess. Where the client states its intention, as the console's Undo now does with `unless-undone`, testers found no wrong result. That is the direction to try next.
