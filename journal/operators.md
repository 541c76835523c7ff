# What operators asked for

## The binary
Of its 243 MB, all but 63 were tables of line numbers. Release builds now leave those out, and keep the names of functions for backtraces and profiles.

## Who changed what
Tokens had a role and no name, so nobody could be told from anybody. They now have JWT's `sub`, which is random unless one is given.

A log in the catalog would be one log, and would survive crashes. But it would grow for ever, on every node, and a refused request would cost a round of consensus.
What must last was already there: each batch's record has its sender, which now has the name too. The rest is a line in the node's own log, where operators collect
it with their own tools. The line is written by a destructor, since a handler is dropped when its client leaves, perhaps after the catalog has the change.

An update's text is not logged, since a purge could not reach it there.

## Basic authentication, and browsers
Some clients send a password only after a challenge. A browser that is challenged opens a dialog, and from then on adds the password to requests that *any* page makes,
which a bearer token never suffered from. So browsers get no Basic challenge, and a password that comes with the `Origin` of a page that is not named may only read.
`Sec-Fetch-Site` would be the modern way to tell, but browsers leave it out over plain HTTP to another machine.

CORS is tower-http's, and takes no wildcard: without a secret, that would open a cluster on somebody's laptop to every site.

## From 0.1
Besides the tiny backup that a test restores, we followed the steps that the refusal prints. 0.1 had OBIB, the wine ontology, a rule file, a withdrawn batch and a
batch that was waiting. The refused directories stayed the same to the byte, and the restored closure had the same 49,279 lines as 0.1's, but for the prefix of blank nodes.

## Containers
We had no Docker engine, no Kubernetes and no registry of images.

| | tried | not tried |
|---|---|---|
| `Dockerfile` | Podman 4.3 built its second stage, on a Debian 12 made by debootstrap | the official base images; the first stage, for which a binary built outside stood in |
| `compose.yaml` | the schema; podman-compose: start, `init`, a run, `down` and `up` with new IP addresses, a restart, the same export after each | Docker Compose |
| `kubernetes.yaml` | the schemas of 1.37; four containers with its names and seeds, a read-only root and no capabilities, each replaced in turn, and then `verify` | Kubernetes itself: probes, DNS, volume claims, `fsGroup`, affinity, the disruption budget |

When each container came back at a new address, three were ready within 2 s, and the one that had been the coordinator in 16.

`init` is a command that someone types, and not a job: a job that ran again after all disks were lost would make an empty cluster that answers queries.
