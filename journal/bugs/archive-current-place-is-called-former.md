# The archive in use was called a former one

**Found by** an independent test of the fixes to guards and erasure. **Shown by** `archive-current-place-is-called-former`: it had once been named with a slash
at its end. No release had this.

**Cause.** Places were compared as text.

**Fix.** They are compared as paths.

**Test.** `the_archive_in_use_is_no_former_one_however_it_was_spelt`.
