# A busy node accepted one connection for each lap of its runtime

**Found by** the review of 0.4: `load-busy-node-accepts-slowly`.

**How it showed.** Beside 460 busy connections, `/healthz` took over 15 times as long on new connections as on open ones.

**Cause.** The server yielded after each `accept`, so that a burst would be heard before it reached the limit of 1,024 unauthenticated connections. It then stood behind every task that was ready.

**Fix.** It yields after 64. A client still has 16 laps to be heard. The script now gives 0.28 s on new connections, against 0.13 s on open ones.

**Test.** `a_burst_of_clients_is_heard_within_a_few_laps_of_the_runtime`.
