# Partial matches, and memory that does not follow them

## The problem
0.1 shipped all of a join's partial matches, with all their variables, and only then went on with any. It kept every candidate until the join was
over. So its memory followed the matches: 6.7 GB for 52,000 triangles, 11 GB for Andersen. With `--memory` it followed them on disk instead.

Times are CPU seconds of one worker on a busy machine, good to about a third.

## Pausing
Rows must be finished before more are made, and a depth-first join cannot easily stop in the middle of a hub.

| option | |
|---|---|
| a pipeline of batches, with a cursor for each step | Stops anywhere, but gives up the fused look-ups that make the nightly rules quick. Not built. |
| take up rows as they arrive, without barriers | No waiting, but rows must come sorted to be looked up cheaply, and the end is harder to detect. Not built. |
| **go to the barrier from inside the join** | Chosen (8033a7e). |

A worker that has sent its quota calls the barrier where it stands. The call stack remembers the rest. All workers then finish the rows that came, which may
pause in turn, so at most one quota waits for each step, and no numbering of levels is needed. The quota is a worker's share of the closure, so a rebuild seldom
pauses. Candidates use the same pause: their owners then drop the duplicates and the known ones. Andersen peaks at about 100 MiB.

## Projection was not enough
Rows carry only what later steps need, and duplicates meet when they are sorted. We thought that would do for long paths.

| | `path-6` | `path-9` | `projected-product` | Andersen |
|---|---|---|---|---|
| 0.1 | over 16 GiB | over 16 GiB | over 120 s | 86 |
| projected rows (8033a7e) | 7.0 | over 60 | 3.2 | 2.6 |
| sets and slices (46f79b2) | 1.1 | 6.8 | 1.2 | 3.4 |

Duplicates meet only between the same two barriers. Once a step's rows exceed the quota, each portion makes its own copies, and that multiplies from step to step.
Two things mended it:

- **A set variable.** A variable that only the head uses is carried as a set, which is shared within a process and united where rows meet, and only when a step has
  matched. That is sparse matrix multiplication, at a few nanoseconds an element.
- **Slices.** If the rows still will not fit, the plan runs several times, each for a share of that variable's values. Estimates can be a hundred times too high, so
  each slice is sized by what the last one shipped. Holding rows at their receivers until the step before had finished was the alternative, but it has no bound.

8033a7e had another way to keep that variable out of the rows: leave it behind, and look the start atom up again at the end. It helps only if the variable is in
the start atom, so 46f79b2 removed it. Andersen may be the slower for that; the two runs were too noisy to tell.

`projected-product` showed a mistake. Its hubs had been broadcast, so no row had to move, and all 64 partitions multiplied the same few pairs by the same lists.
A step that gathers duplicates now ignores the broadcast tables.

## What is left
`path-9` is an hourglass. The peers are given its two halves as relations, and take 1.4 s. We carry one end through the wide layers of the other half. Joining two
streams of rows at the waist would close the gap. Storing the halves as helper relations would too, but a half can be quadratic where the whole is tiny.
