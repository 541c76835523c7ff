# The parts of a release got two keys

**Found by** an independent test of [kept sums](../kept-sums.md), before any release had them.

**How it showed.** A release in two parts ended in 410 without any fault, if the head's `--again` release was withdrawn between the two senders' starts. The end of a key's 30 days would have done the same.

**The cause.** Until a file was staged, each node took the lasting key that it saw at that moment. Files under the rarer key count as missing.

**The fix.** A node only proposes a key. Each node remembers the first proposal for a release, and all take the first node's.

**The test** is `all_files_of_a_release_get_one_key_although_the_lasting_one_changes_meanwhile` in `crates/cli/tests/drafts/kept_sums.rs`.
