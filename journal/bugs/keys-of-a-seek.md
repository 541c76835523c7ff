# A search by a range of values listed all that it found

**How it showed.** By reading; it was listed as not bounded. It would take some 100 million values in one range and one partition to pass a worker's share.

**Cause.** A seek listed all its keys, at 8 bytes each, to sort them and drop those that came twice.

**Fix.** It keeps only the least keys that fit the worker's room for sorting, and searches again for the next ones once those are done (`operators/join/seek`). The keys and their order are the same.

**Test.** `keys_come_in_order_and_once_and_only_a_portion_is_held`. The engine's tests of joins and the random histories with range indexes were also run once with portions of one key.

**Cost.** The range is read again for each portion. A portion has at least 65,536 keys, and more with more memory.
