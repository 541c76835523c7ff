# A review of the cluster

Someone who had written none of the catalog, consensus or node read them against the promises, and used the binary as an outside
script would. No lost batch, wrong closure or stale version was found. These were; each test named fails on c410e85. All ran in debug
builds on a busy 32-core machine.

| what was wrong | now | test |
|---|---|---|
| A killed node's links break before the catalog hears of it, so 9 of 12 kills counted towards the ten unexplained stops that fail a run. | The coordinator calls the roll before it blames nobody. | `a_killed_node_is_not_one_of_the_unexplained_stops_that_fail_a_run` |
| A failed run needed an operator. | A run fails only after a minute of such stops (it was 12 s), and a new one starts after a doubling pause. | `a_failed_run_is_started_again_unasked` |
| An upload that had waited 60 s for the seal ended the attempt, so uploads could keep a run with long rounds from ending. | The upload gets 503. | `an_upload_that_waits_for_the_seal_does_not_end_a_long_round` |
| A lost machine's segments stayed short of copies if their new home was full. | They have stand-ins, as chunks had. | `a_lost_machines_segments_are_restored_although_their_new_home_is_full` |
| A node that joined took no share of the saved batches. | A chunk belongs on the nodes that rank best for it. | `a_node_that_joins_takes_its_share_of_the_saved_batches` |
| A node whose data directory vanished went on counting as a holder. | It stops. The first fix looked only for `files/`, which a reasoning process makes anew; the fault suite caught that. | `a_node_that_loses_its_disk_while_it_runs_stops_and_its_copies_are_restored` |
| A voter that could not store its log kept its seat. | A spare node takes it. | `a_voter_that_cannot_store_its_log_is_replaced` |
| A node of `up`, started again by its own command line, saw a closed stdin and left at once. | That switch is in the environment. | `a_node_of_up_can_be_started_again_by_its_command_line` |
| Uploads and queries knew nothing of a stalling node. | The leader's heartbeat names it, and they ask it last. | `uploads_pass_over_a_node_that_keeps_being_stopped_and_it_fetches_its_share_later` (uploads only) |

By reading: a disk that hangs was noticed only by those who sent it a copy, and in a late round perhaps nobody does. A member now gives up
on its own disk after 20 s, if the others can do without it.

Two more were found by reading, and have only unit tests. While any one node was stalling or suspected, no partition was moved at all,
which held up drains and repair; now only that node is passed over. And a merge could be as large as its partition; now it is at most a
quarter of `--memory` (later, [a share](memory.md) of it).

An upload of 16 million triples took a node with 2 workers and `--memory 256MiB` to 1,075 MB, as up to 20 pieces of text waited for a core.
With the core taken before the next piece is read, it was 597 MB: bounded, but still not by `--memory`. That came
[later](hostile-input.md#clients-that-take-too-much).

## Left as it is
- A cut of only the dataflow's port takes about 40 s to work around. A shorter TCP timeout would also end attempts whose receiver is busy.
  It was [later](slow-links.md#a-cut-of-the-dataflows-port) cured in another way.
- The node that receives a batch parses it ([ingestion.md](ingestion.md)).
- Each node walks the catalog's files twice a second. It now looks [only at those that changed](many-nodes.md).

## Fault tests that were changed
- `worker-after-round`, armed on all nodes, failed `failpoints-5`. It fires anew in each attempt before any round is saved, so no system could
  have passed. But its replacement armed only one node. `broken-reasoners` now arms all again, and demands all that can be demanded.
- `failpoints-5` with seed 4711 failed at 29a6b58, as `attempt-resuming` was not reached in 120 s. The history shows 129 runs and no
  attempt with a checkpoint to resume from: the test counted on a restart falling into a run, and runs took 37 s of the time. The node
  that it restarts now also crashes in round 10. The deadline and the demands are the same.
