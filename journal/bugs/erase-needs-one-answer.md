# `erase` failed if its list, or a term's aliases, were large

**How it showed.** With no script, in a review of `erase`:
- It was refused with 422 if its triples had more text than a node holds at once (42 MiB at 8 GiB of `--memory`), far below its 100,000 triples. Nothing had been deleted by then.
- If the aliases had over 2 MiB, it ended with 413 after its purge. Nothing was checked, and a repetition no longer knew the aliases.

**Cause.** The node built the whole answer in memory, and the command sent all aliases in one request.

**Fix.** The node finds all the triples in one version, as ids, and writes them in portions as the client reads. An answer that is broken off is no JSON, so the command
deletes either the whole list or nothing. Deleting in portions was no option: blank nodes would lose the triples by which they are found. The check asks for 1 MiB of terms at a time.

The check of the promises found two flaws in that. A portion was as large as the asked node could hold, and took a smaller one past its memory: it now has 16 MiB at most.
And an alias of over 1 MiB still got 413 after the purge: it is now asked for alone, and if it has over 2 MiB the command says that it has purged, but could not check.

**Tests.** `what_is_to_be_erased_comes_in_small_portions_however_much_its_node_holds` in `query/tests/suite/hostile.rs`; `long_aliases_are_checked_one_at_a_time_or_said_not_to_be`, `more_is_erased_than_a_node_holds_at_once` and `an_erasure_checks_more_aliases_than_fit_one_request` in `cli/tests/runs/erase.rs`.

**Cost.** A list of over 256 KiB needs HTTP/1.1. Each portion has the chunks searched once more. Aliases that by themselves are more than a node holds are still refused, before anything is deleted.
