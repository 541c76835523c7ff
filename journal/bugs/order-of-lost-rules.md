# After lost history the rules were not those that were set last

**How it showed.**
- `storage-same-rules-on-both-sides`: the lost side set two sets of rules, and the cluster then the first again. The restore took the second.
- Setting the rules that the cluster had left no event, so a restore replaced them with lost ones.
- After `--accept-data-loss` over one change, the next lost change was not taken back.
- After a second fork, a restore could pass over the later change, and a salvage of both sides chose by the ranks of records.

**Cause.** An event had only a count and the rules' id. Equal counts stood for "the same change", and a higher one for "made since the fork", though restores add events too.

**Fix.** `catalog/changes`. Every change leaves an event with an id of its own, and the id of the change that it replaced. The catalog remembers the last change that it made itself.
A lost change that does not follow from that one is the earlier, whatever the clocks say. Of those that do, the one with the highest number takes effect.
A number is above all that its catalog knows, and no less than the time. A salvage takes the rules of the highest.

**Tests.** `after_restores_the_rules_are_those_that_were_set_last` in `catalog/tests/lost.rs`, with clocks that run, stand and go back. It has the two cases of the test that it replaces.
`rules_that_both_sides_have_set_stay` and `a_salvage_of_both_sides_of_a_second_fork_has_the_rules_that_were_set_last` in `storage/alarm.rs`.

**After an upgrade.** A log of 0.2 in which a restore followed a change of rules left an event for the change only. A salvage that also had a directory of 0.2 then took the rules
from before the restore. That restore now leaves an event too. Test: `the_last_change_in_a_log_of_release_0_2_is_to_the_rules_that_it_has_restored`.

**Cost.** Some 40 bytes for each `admin rules`, repeats included, and the loss of a repeat raises the alarm. Clocks order two changes of which neither side knew, if the cluster
has made neither or is a new one. The event and `rule_changes` in manifests have two more fields; 0.2 had neither.
