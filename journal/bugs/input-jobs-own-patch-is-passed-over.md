# A patch that equalled an earlier night's was passed over

**Found by** an independent test of the clients.

**How it showed.** A source revoked a consent, gave it and revoked it again, each time in `changes.rdfp`. The consent stayed.

**Cause.** The second patch counted as an edit of the first.

**Fix.** A patch is due again once another of the same name, graph and token has undone it.

**Test.** `a_patch_that_equals_an_earlier_night_s_takes_effect`.
