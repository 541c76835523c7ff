# The console lost, doubled or misreported edits

An independent test of the clients found the second, the third and the last, and the review of 0.4 the others. Each has a step in `cli/tests/web/outcomes.py`, which fails on 0.4. The scripts' names begin with `client-console-`.

| script | cause | fix |
|---|---|---|
| `save-is-discarded-by-a-link` | The draft still counted as unsaved while it was being published, and the refusal went into an element that had left the page. | Save lets go of the draft first. Every button's work goes through `attempt`, which shows a failure at the top if its place is gone, and asks before the tab closes. |
| `update-applied-twice` | A browser repeats a POST whose connection closes, and the update had no id. | Each update names its batch. |
| `save-misses-change-of-subject` | The subject's state hid the unnamed graph if a named one had the same triple. | It reads both. |
| `undo-after-later-edit` | Undo withdrew at once, past the checks and whatever had come since. | It asks `undone-by`, and withdraws in a draft. |
| `save-publishes-unseen-changes` | Only the draft's page compared the number of changes. | Both share one `publish`. |
| `sign-out-keeps-queries`, `sign-out-leaves-draft` | Only the token was removed, and before the draft was. | The draft goes first, and then both storages and the address. |
| `link-omits-dataset` | The choice was only in the sender's tab. | The link names it. A reader who lacks it is told. |
| `draft-hides-blank-nodes` | Blank subjects were dropped if a named one changed. | They are listed last. Leaving out those that a listed triple leads to would hide what an expression does not show. |
| `query-keeps-outdated-answer` | An answer named neither its version nor its view. | It names both. |
| `saves-ill-typed-number` | The old datatype was appended unchecked. | The cluster is asked whether the new literal has a value. |
| `changes-hide-spaces` | CSS collapsed them. | They are kept, and outer ones are shown by quotes. |
| `undo-vanishes` | Any link hid the banner. | One with a button stays. |
| `earlier-run-is-missing` | A draft's run leaves a gap in the numbers. | The gap has a page that links on. |
| `confined-token-told-no-runs` | What the status leaves out was shown as zero. | Those pages lead to Browse. |
| `drafts-page-stays-stale` | The list was made once. | It follows the status. |

Undo and Save still ask and then act in two requests. A change that lands between the two is seen only by the draft's checks.
