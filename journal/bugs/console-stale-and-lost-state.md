# The console showed stale state, ran another tab's query, and lost tabs

**Stale pages.** Contradictions went on saying "none" after one was published, and Nodes stayed green while the serving node was paused. There were four causes.
Only three pages were made again. A request had no time limit, and a paused node refuses no connection. One loop both asked for the status and made the page, so a slow page
froze the header. And any refusal of a page, such as a 410, ended that loop for good.

The loop now only asks for the status, with a limit of 5 s. A page is a list of parts, each of which names what it follows in the status, and is made beside the loop, one try at a time.

| for a term, a search and the trees | |
|---|---|
| make them again at each version | Rejected: any curator's edit would close everyone's proofs and half-typed corrections. |
| leave them, and offer the latest in a bar | Built. The figures of Browse are a part of their own, since they count contradictions. |

A browser has six connections to a host, and Browse starts more queries than that. On large data the status would queue behind them and the node would seem silent, so queries take at most five.

**The wrong tab.** With `avoidDuplicateTabs`, YASGUI's `addTab` selects the duplicate but returns the tab that was current *before*. That tab was run, and its view was shown. The console now finds the tab itself.

**Lost tabs.** YASGUI stores all tabs as one value, which each window overwrites. `tabs.js` merges instead: a window writes only the tabs that it changed. If another window has changed the same tab, this
window's text moves to a new id and stays there. Moving the *other* text aside would make a new tab at every turn. A storage for each window (`sessionStorage`) would lose the tabs on closing.
YASGUI lost text in three more ways, which are gone too: it stored a tab only when the editor lost the focus, dropped all tabs after 30 days, and emptied the storage when that was full.

**Tests.** `cli/tests/web/windows.py`. Each of its four steps fails on 0.3.
