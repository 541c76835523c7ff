# Behind a proxy the night is never published

**Found by** the review of 0.4. **Shown by** `drafts-night-behind-proxy-is-never-published`: the run began 23 times.

**Cause.** Each timeout ended the publication, and each new request restarted the run.

**Fix.** The publication outlasts its request. The command goes on past `--patience` while the draft has a run, or the proxy times out. See [resuming a publication](../resuming-a-publication.md).

**Test.** `a_publication_outlasts_its_request`.
