# A node aborted on a frame of 27 petabytes

**Found by** the check of the promises, once in four runs (seed 7731). No fault was under way, and two attempts had begun 57 ms apart.
The node read `00 60 02 00 00 00 00 a0` from its reasoning process as the length of a message, and aborted when that allocation was refused.

**Wrong guesses.** Each was ruled out by reading.

| guess | why not |
|---|---|
| A read or a write is cancelled half-way, and the process is then reused. | One task owned both pipes for the process's whole life. Attempts reach it only through channels. |
| Two threads of the process write at once. | Each wrote a whole frame under one lock. Nothing in the process prints to stdout. |
| A thread writes after another's write has failed half-way. | The lock was indeed released before the exit. But such a write fails only once the node has closed its end. It is now held. |
| Memory was overwritten, since `00 00 00 a0` looks like half of a real length. | No crate of tessera has unsafe code, and the bytes fit the middle of a segment as well. |

**Cause.** The pipe had a second *reader*. The check looks for erased terms in files that a node has deleted but not closed. It lists those in `/proc/PID/fd`, and then starts a Python process
that opens and reads them, tens of milliseconds later. If the node closes such a file meanwhile, and starts a reasoning process, the new pipe gets the descriptor's number. Linux lets anybody with the node's
rights open a pipe by that path, and what the search reads is then missing from the node's stream. That explains why it took a new attempt and no fault.
The record of that run was not kept, so this is an inference. But it is the only way that we found, and it can be repeated: taking 7 bytes from that pipe aborts a node of 0.5 with the same message.
Taking 3 gives a length of 16 MiB, and the process is replaced after five seconds of silence.

The check is at fault too, but a virus scanner or an operator's `grep -r` could do the same. And a stream that loses bytes might decode as another message.

**Fix.** The node and the process now talk over a pair of sockets, which cannot be opened through `/proc`. Stdout is `/dev/null`, so a library that prints cannot add bytes either.
A length of over 16 GiB is an error that ends the process and not the node. Sandboxes had sockets already, and both now share one framing (`sandbox/wire`).

**The other streams.**

| stream | why it keeps its framing |
|---|---|
| a sandbox | It is a socket. A read that times out keeps what it has, and a sandbox is killed after any error. |
| calls between nodes, and so queries | A connection goes back to the pool only after a whole reply. A call that is given up drops it, unless the whole request has been sent and no byte of the reply read. Lengths have 32 bits, and memory is taken as the bytes arrive. |
| a large request that waits for room | `read_rest` keeps what it has read when it is cancelled. |
| an audit's channel | Its `receive` is not safe to cancel, but both ends drop the channel when they give one up. |
| the dataflow's links | One thread reads each and one writes, and any error ends the process. |

**Tests.** `a_search_of_open_files_takes_no_bytes_from_a_node_and_its_process` and `a_length_that_no_message_has_is_an_error`.
