# The retry of an OBO file got 409 after the upgrade

**Found by** an independent test of the upgrade.

**How it showed.** The same bytes under the same id were called other content, if the file had a relation without a stanza.

**Cause.** The reader now [declares that relation's target](rules-el-obo-mentioned-class-is-skipped.md), and a retry is compared by its triples.

**Fix.** A file that 0.4 has saved is read without those declarations. `--replace --again` reads it anew.
A file that 0.4 *misread* still gets 409. That release kept no hash of the bytes, so only its faulty readers could recognise the file, and a 200 would confirm triples that the file does not have.

**Test.** `an_obo_file_that_an_earlier_release_has_saved_can_be_sent_again`.
