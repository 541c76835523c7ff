# One old disk lost a batch after a voter was added

**Showed as** `consensus-one-old-disk-after-growth`.

**Cause.** Recovery relies on a majority of the old voters storing each change of voters. openraft skips the joint entry when one voter is added or removed. From two to three, the change
is then committed on one old voter and the new one, so even waiting for all old voters would not do.

**Fix.** `Instance::change_voters` writes the joint entry itself, and finishes one change before it begins the next. The model now also adds and drops voters.

**Tests.** `even_a_single_voter_is_added_by_way_of_a_joint_entry`. The model catches the old way as its bug `NoJointEntry`.

**Cost.** One more entry of the log for such a change.
