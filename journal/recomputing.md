# A rebuild without loading

## The problem
Numbering terms and netting quads were 36% of a generated rebuild's processor time, and loading half of LUBM's time. Neither depends on the rules, and the latest
version has both.

## Options
Only the last was built.
- *Let the workers start over inside their execution.* It suits a deletion that gives way, but not new rules, and every part of a worker would need a way to be reset.
- *Keep terms and quads in files of their own*, which two closures could share. That would spare copying them, but doubles the files of every night.
- **Start from the version's segments with an empty header** (54c915d). The catalog already had both notions. A worker that finds no header keeps only the terms and quads, nets
  the feed against them, and makes a candidate of every triple that a graph holds. The first checkpoint replaces the whole stack, so nothing after it knows the difference.

The feed is netted *before* anything is derived. The other order is simpler, but would run the new rules on a batch that was withdrawn because it got out of hand.
The [times](reading.md#against-01) are with those of nights.

## What still starts from the batches
- `run --rebuild`, since it is the independent check. It used to settle for any rebuild that was in progress, so the report now says `from_batches`.
- A purge, since terms that are no longer used stay in the dictionary. A run that began from the batches goes back to them when it is set back.
- A cluster that has doubled its workers, since the partitions stay as they are.

## Loading itself
Graphs cost about 160 ns for each loaded triple, spread over two sorts, three packings and the netting. The triples that gain a graph are no longer packed
and unpacked on their way to being candidates. We did not place quads with their subjects, which would let a triple travel once. A trial had gained 3%, and one
partition would have to net all of a giant subject's quads. **So loading is still dearer than in 0.1.**
