# Withdrawals took too much along, or too little

**Found by** an independent test of the fixes in [a release and its imports](../releases-and-imports.md). No release had the first four, or the last.

| script | cause | fix |
|---|---|---|
| `drafts-withdrawal-in-one-draft-drops-batch-of-another` | A twin was dropped if its first was withdrawn, even only within its own draft. | Such a twin takes effect. |
| `drafts-release-is-published-with-older-import` | A draft's release counted only if the import's graph would be left empty. | It counts if it came later, or has a twin of the import. |
| `input-withdrawal-empties-import-that-is-needed` | Only the records' direct imports were asked. | The rows are, as for a dropped import. |
| `drafts-withdrawal-empties-import-needed-since` | What a withdrawal takes along was fixed when it entered the draft. | Publishing is a 409, since a draft cannot take back a withdrawal. |
| `input-two-withdrawals-leave-wrong-imports` | The second withdrawal looked only at its own imports. | It also takes those that stayed for its sake. |
| `input-ingest-in-draft-judges-live-graphs` | The client sent no `draft` with `GET /holdings`. | It does. |

**Tests.** `a_withdrawal_leaves_the_imports_that_others_count_on_until_those_go_too` and `a_draft_is_judged_by_its_own_changes_and_not_by_those_of_another`.
