# A restore that 0.4 had begun was finished without its drafts

**Found** by an independent test of the operator's tools. The restore was interrupted in its rebuild, and repeated after the upgrade.

**Cause.** The drafts were taken over only if no run was under way, and otherwise the command was answered as if it had been done.

**Fix.** They are taken over in any case. The cluster counts as being restored until they are back, even if the run publishes first.

**Test.** `a_restore_that_release_0_4_began_gets_its_drafts_even_during_its_run`.

**Cost.** None.
