# Quiet nights still changed things

**Found by** an independent test of the fixes in [repeating a file](../repeating-a-file.md).

| script | cause | fix |
|---|---|---|
| `input-job-with-standing-patch-wipes-edits-each-night`, `input-quiet-night-undoes-repeated-correction` | A patch that was applied anew made the release due. | That rule is gone. |
| `erase-undone-by-going-back` | The erasure was looked for only after a purge, and not for a withdrawn import. | Both are refused. |
| `erase-undone-by-advice-for-import` | Two ontologies' editions of one import replaced each other nightly, and the advice spoke of one file, though `--again` covers all. | An unchanged release leaves another's edition. `--again` names each file that is older than an erasure. |
| `drafts-quiet-night-cannot-be-repeated-or-tagged` | An empty draft was only discarded. | The catalog keeps its version, and the answer for its id. |

**Tests.** `a_standing_patch_follows_each_release_and_a_quiet_night_changes_nothing`, `no_import_is_sent_again_over_an_erasure_or_another_edition` and `a_night_can_be_tagged_and_its_report_arrives_after_many_edits`.
