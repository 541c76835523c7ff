# A draft published its release with another's import

**Found by** an independent test of imports.

**How it showed.** Monday's draft had a bad import. Tuesday's had the good one, which was still live, and so was passed over. Once both were published, the bad import stood under Tuesday's release.

**Cause.** A file that is passed over leaves nothing in the draft.

**Fix.** A drafted batch records the last live sequence. Publishing is a 409 if another release of the same graph has since replaced such an import. To put unchanged imports into every draft would undo curators' edits.

**Test.** `a_release_is_not_published_with_the_import_of_another`.

**Cost.** 8 bytes in each record. A small record has grown from 633 bytes in 0.4 to about 700, but still counted as 600 once it was published, so a full catalog seemed to gain room (`a_full_catalog_refuses_new_batches_and_nothing_else` failed). That figure now follows the record's size, and the manual's numbers of waiting updates were scaled to match.
