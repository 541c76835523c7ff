# An update that met a purge got 410

**Found by** an independent test of 0.6, with `update-beside-purge-gets-410`. An update of several operations, which had named no version, was told that its version is not kept.

**Cause.** It holds its version for a scratch draft, and passed the refusal on if a purge had dropped that version just before.

**Fix.** That counts as being overtaken, so the update begins again on the latest version. The same step in the checks of a draft gives 503.

**Test.** `an_update_of_several_steps_begins_again_if_a_purge_drops_its_version`.
