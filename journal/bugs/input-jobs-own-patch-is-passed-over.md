# A patch that equalled an earlier night's was passed over

**Found by** an independent test of the clients.

**How it showed.** A source revoked a consent, gave it and revoked it again, each time in `changes.rdfp`. The consent stayed.

**Cause.** The second patch counted as an edit of the first.

**Fix.** A patch is refused once the same token has undone it by an added file, or by a patch of its name. To apply it anew was tried first, and undid edits for a job that loops over its old patches.

**Test.** `a_patch_that_its_own_sender_has_undone_is_refused`.

**Cost.** A purge erases what a patch has deleted, so after that any such later batch in its graph has it refused.
