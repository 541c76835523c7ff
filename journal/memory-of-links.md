# The memory of the dataflow's links

## The problem
[On 200 machines](two-hundred-machines.md), 198 reasoning processes passed their share of 2.1 GiB at the same moment, to about 3.0. [On 48](dumps-on-many-machines.md), the kernel killed one that had 3.5 GiB.
These are two faults. All at once points to a cost of each link, and one alone to what one node was sent.

## Each link took 4 MiB
Timely has two slabs for a link, each with the buffer in use and the one before it. They begin at 1 MiB, and double for good when a packet does not fit. 199 links make 800 MiB at least, which no budget counted.

| option | |
|---|---|
| Only count them | Among 200 that takes 40% of the memory for data, and the buffers can still grow. Among 1,000 nothing is left. |
| The grid for first runs too | 27 links, but every byte crosses twice. |
| Routers speak their own frames | The cleanest, but [it gives up a fixed point of the design](costs-that-grow.md#threads). |
| **Hand timely smaller buffers, and never send a packet that does not fit.** | Chosen. |

The size of the slabs is a private constant, but a hook makes their buffers, and timely makes do with smaller ones than it asked for. That is how 0.32 behaves and not what it promises, so `many_processes_send_long_terms_to_a_few` pins it.
All buffers together get 16 MiB, and each from 64 KiB to 1 MiB. Packets are split between their messages, which copies nothing. Only a message that is too large by itself is cut into shreds.
Cutting every packet as bytes would have been simpler, but a receiver would then hold a whole unfinished packet from each sender, which is the old problem again.
The budget counts 0.75 MiB for each link among 200, which is 149 MiB.

| 48 local nodes with a share of 256 MiB, once each | the median process | the largest |
|---|--:|--:|
| 0.6 | 350 MiB | 386 |
| now, in a debug build | 179 | 210 |

With 0.6, six nodes took about 175 on the same data.

## Nothing bounded what one node is sent
A worker may be 16 waves of 16 MiB ahead of the slowest. If all send to one, as for a hub, that one can be sent 256 MiB by *each* of them. Its router put all that into a queue in memory, and messages were spilled only once the worker took them.
A worker that has closed an exchange holds nobody back in it at all. On one core it then competes with a thread for each sender, and loses.

**That fits the kill on 48 machines, but does not prove it.** The node was busy and sent nothing for its last 15 s, which is when this queue grows, and 47 peers may send 12 GiB. Its 47 links account for only about 0.2 of the 1.4 GiB over its share, unless their buffers had doubled. Nothing sampled its memory, and it has not been repeated.

| option | |
|---|---|
| End a wave when one receiver has had its part | It does nothing for a receiver that waits at the end of the exchange. And one sender with much for one receiver would need thousands of waves. |
| Stop reading the sockets while the worker is busy | A window that stays shut for 30 s breaks the link, and a worker can be busy for minutes. |
| Credits from each receiver | More messages in every exchange. |
| **The router parks the excess in a file.** | Chosen. The router is never busy for long. |

The sockets are read at most 8 MiB ahead of the router. That moves the queue to the senders, so a worker begins no new wave while too much is unsent, and a router takes nothing from its row that it could not pass down its column.
Both limits are one wave more than even traffic can reach, so only skew pays: with one more trip to the disk.

## The report
`peak_memory_bytes` was that of the last attempt: 55 MB for the run above. Each checkpoint now carries its attempt's peak, and the catalog keeps the largest. What a process took after its attempt's last checkpoint is still not reported.
