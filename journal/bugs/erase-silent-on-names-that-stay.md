# `erase` said "erased" while the name stayed in longer texts

**Found by** the review of 0.4.

**Showed** as exit 0 and "erased", while a note, another IRI, a graph's name or a batch's id still spelt out the person's IRI or its last part.

**Cause.** The last check compared only whole terms.

**Fix** (`read/batches/spellings`). That check already reads the terms of every chunk and every record. It now also looks inside them, and inside senders, rules, shapes and the names of settings and drafts.
- A text with the whole IRI makes the command fail, and is named.
- A text with only the IRI's last part, or with an erased literal's text, is listed as a warning. The command succeeds, but says "purged".

A name counts only where no letter or digit touches it, so `donor-70` is not taken for `donor-7`.
An independent test of this fix found that this missed Japanese, which has no spaces, so only letters with case count. It also found that the repeated command, with the longer terms added, took the erased term for a misspelling.

**Not chosen.** To delete such terms would take a note about two people from the other one too. To fail for a last part would fail for ever on a namesake, since a batch's id cannot be changed.

**What remains.** Those places are named, and [not erased](../limits-of-erasing-and-confinement.md). Other spellings, such as a percent-encoded IRI, are not found.

**Tests.** `a_name_that_stays_inside_a_longer_text_is_not_called_erased` and `a_name_counts_only_where_it_stands_apart`.

**Cost.** One search through the text of all chunks' terms, after the purge. A site whose IRIs are built on the person's, as in `donor-7/tube`, must name those too for `erase` to succeed.
