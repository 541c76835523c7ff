# One frozen state machine, and no more

## The problem
`legacy` had 11,300 lines: the state machines of 0.3 and 0.4, copied to replay the ends of their logs. All of the 30 largest duplicated passages were there, and a release build spent 125 s on it.
By that pattern each release would add some 7,500 lines.

## What each release needs
0.4 and 0.5 fold their logs when they are stopped, and store fields by name. So a copy serves only a directory on which one was *killed*. 0.3 can do neither, so each of its directories needs the copy.

| option | |
|---|---|
| A cargo feature that is off by default | `cargo install` and a plain release build would then refuse old data. On by default, it saves nothing. |
| A converter as a second program | No line goes. The wheel, the image and `cargo install` would each have to bring it along, and an old disk that comes back would need an operator. |
| Compile it only into release builds | The binary of the tests would not be the one that users run. |
| Delete all of it, and take 0.3 only by a backup or a salvage | Kept versions would be lost, and format 13 is to come over whole. |
| **Delete the copy of 0.4, and keep that of 0.3** | Chosen. One rule now holds for every release that folds. |

Only the last was built. It removes 7,600 lines. The other 3,700 are still compiled in every build, but depend on no crate of tessera, so no edit compiles them again. They go when format 13 does.

## What it costs
It undoes [a mend of 0.5](bugs/killed-nodes-needed-the-old-release.md): where 0.4 was killed, an operator must again start and stop 0.4, as for 0.5. The node says so, and has changed nothing. Without the old binary, `salvage` reads such directories.

## A trap on the way
The copy of 0.4 had also dropped the verdicts that a snapshot remembers. A log of 0.5 was read with them, and a verdict may be a refusal. So deleting a variant of `Refusal` would have made some clean directories of 0.5 unreadable,
with the advice to stop 0.5 cleanly. Another release's snapshot is now read without its verdicts.

**Tests.** `backup/killed.rs` has directories that the real 0.4 and 0.5 wrote, as they were when killed and after each was started alone and stopped. They are also the first directories of 0.5 in the tests.
