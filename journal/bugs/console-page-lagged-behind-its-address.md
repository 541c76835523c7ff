# The console's page lagged behind its address, and clicks were lost

**How it showed.** `drafts.py` failed once in CI, with its output lost. Its stage had ended so soon that an assertion had probably failed at once, and no wait had run out.

| tried on three busy cores | failures |
|---|--:|
| requests and answers delayed at random by up to 0.6 s, or the node stopped for up to 1 s | 0 of 15 |
| the node stopped for up to 4 or 9 s | 0 of 4 |
| each click held for 30 or 150 ms | 0 of 7 |
| `hashchange` delivered 400 ms late | 1 of 1, and `previews.py` too |

**Cause.** The page changed on `hashchange`, which is a task of its own. After the click on Sources the test looked for one row with the source's name, and found two of the draft's page.
`previews.py` pressed Discard on the page of another draft. Without any injection, on a page of two links, the event had not yet come when the test looked, after 18 of 2,000 clicks. So this can have been CI's failure, though its log cannot confirm that.

**Fix.** The page changes on `popstate`, which Chromium sends together with the change of the address. It was late in none of those clicks. To wait in each test would have left the next test to the same race.
The cost is that a link to the page that is shown now loads it anew.

**A wrong guess that was a bug.** I first blamed rows that arrive while Save is down, and push it from under the pointer. Holding the clicks did not show that, but holding back the one answer did: the click was lost.
Answers now wait until the pointer is up, for at most 2 s.

**A second race.** With the node stopped for up to 7 s, one more run of two left a draft behind. The node answered 503 to the `DELETE` that a reload had sent, and nobody was there to send it again.
The tab now notes such a draft until the node has discarded it or refused to, and tries again, also after a reload. A tab that is closed at that moment still leaves its draft in the list.

**A third.** One run of `outcomes.py` left the page Query while it was being made, and that page then failed for good. YASGUI stores the id of its first tab, and then the content, and cannot start from only the id.
The first tab is now added after `tabs.js` has taken over the storing.

**Left.** A node that is stopped for several seconds may answer a write with 503. The console shows that and waits for another click, so a browser test would fail. That was 1 of 4 runs with stops of up to 7 s, and none of 4 with up to 3 s.

**Tests.** `a_window_that_is_closed_at_any_moment_leaves_whole_tabs` in `windows.py`, and `a_preview_is_discarded_though_the_node_is_busy` in `drafts.py`. `a_page_goes_together_with_its_address` and `a_late_answer_does_not_take_a_button_from_under_the_pointer`, in `outcomes.py`.
