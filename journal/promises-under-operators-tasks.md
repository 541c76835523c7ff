# The promises of tessera 0.6 (197bf4c5), held against new records

**Of 314 promises, 179 held, 19 are broken, and 116 were not checked.** Of the 153 that an earlier check left unchecked, 72 are now checked, and 81 still are not.

*Held* means in these records only. What that check and the known bugs' scripts break stays broken, such as P1, P10, P30 and P99.
No acknowledged batch or withdrawal was lost, and no version fell, under any fault or task in the records. The self-test catches all 44 doctored records.

## The records
All but the fourth have `--without same-triple move-quads zip lacking put copy`.

| seed | nodes | zones | seconds | faults |
|---|---|---|---|---|
| 71004 | 6 | aabbcc | 330 | all faults and tasks, `--wait` |
| 71005 | 5 | | 400 | all faults and tasks |
| 71006 | 7 | abcdabc | 360 | all faults and tasks |
| 71008 | 5 | | 200 | tasks, and kills, pauses, cuts, power and disks; every kind of request |
| 71007 | 6 | aaabbb | 330 | tasks, and kills, pauses, cuts, power, disks and failpoints, `--wait` |
| `scenes.py` | 1 to 6 | | | |

Together: 73,703 requests, 1,629 commands, 5,394 batches, 2,009 versions, 177 published drafts, 35 purges, 27 erasures, 34 restores, and 237 faults and tasks.
The tasks: retire 17, add 11, one node down 9, replace a machine 8, copied disk 7, copies 7, forget 5, move 4, restarts in turn 3, zone lost 3, three disks in turn 2, drain 1, change zones 1, zone cut off 1, zone without power 1.

Three further records are not counted, since the check itself was wrong in them. In 71002 and 71003 a probe sent an empty release to an empty graph, which is allowed. In a first run of 71007 the check copied an old disk into itself, and then found purged words in that copy.
The first two still showed the breaches of P58, P218 and P220 below, and the third that of P106.

**The fault `drain` of the first checker drained nothing.** It named the node by its address, and got 400. So the 18 drains in that check did not happen.

## Broken
| promises | by what | |
|---|---|---|
| P70, P122, P186, P254 | script: `operate-remove-does-not-wait-for-copies`. It needs slow copying, which the records' small data does not have | new |
| P61, P252 | scene, and `operate-run-every-restarts-with-each-leader` | new |
| P57, P158 | scene, and `operate-two-zones-acknowledge-settings-in-one` | new |
| P58, P279 | record, and `update-beside-purge-gets-410` | new |
| P107 | script: `operate-volume-of-root-stays-readable-to-all` | new |
| P111, P195, P197 | records: an overtaken draft cannot be read, and some drafts read wrongly. Those that were traced fit `drafts-release-equal-to-live-one-is-dropped` and `source-draft-release-compared-with-mixed-head` | known |
| P222 | records: corrections have the wrong state, as in `source-correction-after-purge-has-wrong-state`. Not each of the 50 was traced | known |
| P218, P220 | records: a structure that a `PUT` had masked returns after a withdrawn release, as in `source-withdrawn-release-loses-correction-of-structure` | known |
| P271 | record: `source-forced-draft-puts-whole-release-over-newer` | known |
| P106 | record: a change whose client got no answer is in no audit log, as in `access-change-before-crash-is-not-logged` | known |

## Held
P1-4, P7, P9-12, P14-31, P33-36, P38-51, P54-56, P59-60, P62, P67-68, P72-75, P77-80, P82-86, P88, P91-94, P97, P99-104, P108-110, P112-114, P117-118, P123-126, P130-132, P134-135, P137-138, P140-141, P145-147, P150, P152-154, P156-157, P161-163, P165-166, P169, P173-174, P177, P188, P191-192, P194, P196, P198-206, P208-209, P211-213, P216, P219, P221, P223-226, P233, P237-239, P242-246, P249, P257, P259-260, P268, P270, P272-277, P280, P285-288, P290-295, P297-298, P300, P312.

Many of the newly checked rest on one or two cases, which cover only a part of the promise:
- One scene each, without load: P12, P34, P79-80, P84-85, P88, P91-92, P94, P100-102, P126, P134, P153-154, P188, P201-202, P208-209, P211, P219, P223-224, P233, P237-239, P246, P257, P277, P286-287, P290-292, P294, P298, P300, P312. For P84 and P85, that is only that a node refuses to start open to the network.
- A few fixed requests, repeated under faults: P14, P72, P86, P110, P117, P123, P130, P132, P135, P138, P141, P165, P169, P174, P213, P226, P242-243, P273.

## Not checked
By no record so far (81): P5-6, P13, P37, P64, P66, P71, P81, P87, P89, P95-96, P98, P116, P121, P127-129, P133, P136, P139, P142-144, P159-160, P167, P170-172, P175, P178-180, P182-184, P187, P189-190, P207, P215, P227-232, P234-236, P240-241, P247-248, P251, P261-267, P269, P278, P283, P289, P296, P299, P302-311, P313-314.

Not here, but that check has a verdict (35): P8, P32, P52-53, P63, P65, P69, P76, P90, P105, P115, P119-120, P148-149, P151, P155, P164, P168, P176, P181, P185, P193, P210, P214, P217, P250, P253, P255-256, P258, P281-282, P284, P301.
