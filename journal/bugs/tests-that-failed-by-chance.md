# Other tests that failed by chance

These showed when each test with a cluster was repeated on a busy machine, some runs with slow syncs. All faults were the tests' own, and no assertion has changed.

| test | how often | cause | fix |
|---|---|---|---|
| `a_large_change_that_waits_has_its_memory_taken_ahead` | 13 of 300 | It took a killed process for dead once that no longer slept, before its node could tell. The run then rightly took a second attempt. | It waits until the process has ended, as its twin in `failures.rs` did. |
| `a_proposal_that_was_given_up_is_not_applied_after_a_later_one` | 1 of about 300 | Its trap knew a proposal only at the start of a read. On a new connection the greeting may come first. Its neighbour would have hung. | The trap looks at the whole read. |
| `a_million_predicates_are_listed_and_counted_in_files`, and perhaps `long_texts_are_compared_a_few_at_a_time` | 10 of 35, beside 140 busy threads on four cores | Reasoning has a low priority, and did not get its 7 s of work within the wait of 120 s. | The tests of `memory.rs` wait 120 s for each second of work, and allow 120 s of work. The longest takes 20. |
| `uploads_pass_over_a_node_that_keeps_being_stopped_and_it_fetches_its_share_later` | 3 of 10, beside 60 busy loops on four cores | It began to upload once the node had noticed its stalls. But while most nodes stall none is worked around, so it rightly got its share at once. | It also waits until a leader has named that node. |
| any, with over 100 clusters on the machine | | No block of ports was free. | A test waits for one. It also no longer listens on a port to see whether that is free, since a child that another thread starts holds such a listener for a moment. |

`purge::no_scratch_file_outlives_a_purge` failed about once in 400 runs. It demanded that all of a node's scratch files go, but one could be the summary of the chunk that the purge keeps,
which is made on a timer. The batch that stays is now saved after those files are listed, so all of them belong to what is erased. The demand is as it was.

`late::a_node_that_wakes_does_not_carry_out_a_purge_whose_client_has_left` failed once beside the other tests. It closed its socket while a child that another test was starting
still had a copy, so the client had not left. With children that are slow to start it failed in 4 runs of 10, and in none once it shuts the socket down. The demand is as it was.
