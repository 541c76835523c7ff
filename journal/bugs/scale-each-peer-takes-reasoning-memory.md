# Each machine took memory in every reasoning process

**Found by** a review of 0.6, after [a trial on 200 machines](../two-hundred-machines.md). Among 48 nodes a process with a share of 256 MiB took 350. Among 200 machines, 198 passed their shares.

**Cause.** Timely's buffers took 4 MiB or more for each link, which no budget counted.

**Fix.** [The buffers are small, never grow, and are counted](../memory-of-links.md). What one node is sent waits in a file beyond a limit.

**Test.** `any_packet_fits_the_buffers_and_arrives_in_order`, `what_many_send_to_a_busy_worker_waits_in_a_file` and `a_report_has_the_peak_of_memory_of_all_attempts`.
