# Nights of dumps on eight machines

## The questions for a cluster
1. With 250 million triples for each core and 4 GiB, in which steps do staging and comparing spend their time? One machine holds all scratch files in its page cache, and has no slow partner.
2. Do many nights in a row, with purges among them, end with a fresh load's fingerprint, on disks that have not grown?
3. Do 200 small queries a second get their answers meanwhile?

Eight machines are the fewest on which partitions and chunks lie as they do on 48.
