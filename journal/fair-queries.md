# One token must not take the cluster

## The problem
On three nodes of two cores with 10 million triples, one read-only token that sent 25 cross products a second made 52 to 81% of another token's look-ups fail, and the leader was lost.
Even one a second made the other's report of 0.13 s take 10 s.

## The question for a machine of its own
Do the other token's look-ups keep a p99 under 0.2 s, and its reports under three times their time? The machine at hand had a load average above 100, on which latencies say little. It takes one machine with seven free cores.
