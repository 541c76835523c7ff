# Nightly replacements used up the room for a purge

**Found by** an independent test of [the fix for full disks](disk-filled-by-batches.md).

**How it showed.** Small replacements were taken until a tenth of the disk was left, most of the rest being old releases. The purge then had no room, and every later night got 503.

**Cause.** A disk that is short of a purge's room gives uploads a quarter of what it has for each version. Nights that are small beside the disk never use that up, so they passed the mark unnoticed.

**Fix.** That allowance is withheld while a purge would free a twentieth of the disk, and one and a half closures still fit. The 503 names the purge. To withhold it always would stop clusters that have nothing to purge.

**Test.** `nightly_replacements_stop_while_a_purge_can_still_free_the_disk`.

**Cost.** Such a cluster refuses large batches sooner, until it is purged. Edits go on. What a purge would free is an estimate: it counts a whole sealed volume that has a replacement. [A later fix](changing-nights-used-up-the-room-for-a-purge.md) dropped the test of whether a purge fits.
