# Standing shapes were not in the history files

Only the catalog and backups had them. A salvage therefore gave a cluster whose gate let every violation through, and a cluster that went on
from old disks went back to earlier shapes with no alarm.

The history files now record the shapes whenever they change. Rules leave an event for each change, with a chain that orders the sides of a fork.
Shapes have no such chain: they belong to no version, a change replaces them whole, and its number is no less than its time. A catalog lacks a change if its own
number is lower, and a salvage takes the highest. So across a fork the clocks decide which change is the later.

The test is `validation::shapes_that_old_disks_lack_raise_the_alarm_and_come_back_from_a_salvage`.
