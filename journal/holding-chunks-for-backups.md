# How a backup ends while chunks are dropped

**The problem.** A backup copies from one reading of the catalog. A discarded draft or a fold takes chunks of that reading away, the try fails, and the next began from nothing. With a night that takes longer to copy than a draft lives, no try ever ended.

**The archive** remembers what it has written until a backup is complete. If a try fails and the catalog has dropped a chunk meanwhile, it opens a job (`Purpose::Backup`) and tries again at once. While that job is open, the catalog forgets no chunk that is older than it. So the second try cannot fail for that reason.

| option | why not |
|---|---|
| A job for every backup | Two more commits for each write under `--wait`, and an idle cluster would commit every minute. |
| The job of audits, which stops folds | It does not hold the chunks of drafts, and a busy archive would starve the folds. |
| Only remembering | A stream of large, short-lived drafts would still fail each try. |

A purge closes the job, so it never waits for a slow archive to drop its files.

**`tessera backup`** keeps what it has copied and checked across its tries, and copies releases first, the smallest first. So a try costs only what has changed since the last.
It holds nothing: a job of a client needs a lease and a way to fetch chunks that no batch names, which the API lacks. It can still fail to end if a source's new chunks come faster than the link carries them.

**What it costs.** Dropped chunks stay on the disks for one backup. The leader remembers up to 2^18 chunks of complete pages, some 50 MB, and the command one entry for each chunk, as its manifest has.
