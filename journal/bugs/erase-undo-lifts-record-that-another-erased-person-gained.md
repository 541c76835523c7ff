# Lifting one block let in another erased person's record

**Found by** an independent test of the first mends of 0.6.

**How it showed.** Two patches gave one address to two erased people. After the first one's block was lifted, the address was published.

**Cause.** A row was no lead if its end was known as *anybody's*, so the second owner got no entry.

**Fix.** A step or an equality is a lead until its end is known as everybody's whose path has come to its start. That is so from the next night on, so it costs no memory.

**Test.** `what_two_erased_people_have_stays_out_when_the_block_of_either_is_lifted` in `writes/src/belonging/hospitals.rs`.
