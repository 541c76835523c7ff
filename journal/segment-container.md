# A segment that opens in constant time, and can grow

## The problem
Format 9 ended with one table of contents: the fields of all six parts, one after another, under one checksum. Each run is a new
process, so each run parsed all of it, for every segment, even to add one triple. That is 0.6 bytes a triple of generated data, and up
to 5.7 of small real sets. One update asked the disk for 12 MB in a store of 15 million triples, and for 347 MB in one of 255 million.
The table was also positional, so any new field meant a new format.

Three more things walked a whole table at each start, and would have undone a lazy one:

| | what it did | now |
|---|---|---|
| `is_consistent` | checked the order of every table, and each header against its block's length | Order is checked as a page is read, together with its neighbours. The length is checked as a block is opened. |
| `predicate_sizes` | added up every block's header, for the planner's counts | The sums are an optional section, written once. It still takes a step for each predicate. |
| `Cache::new` | made a counter for every 8 blocks, of every part | Counters are made 64 at a time, on the first read. The list of those groups has an item for every 512 blocks. |

## What was built
- **A directory of named sections** (`store/contents.rs`). A section is required or optional, and each part in it says which coding it
  has. An unknown section or coding is skipped if it is optional, and is otherwise refused by its name. Names are strings and not
  numbers, so that a release can name what it does not know. The footer is as before, so 0.3 says "segment format 10" and not "corrupt".
- **Each table is a tree of pages** of 128 items (`store/table/stored.rs`). The directory has its top, of 16 items at most, and its first
  and last items. A parent has each child's checksum, so a page from another file, or from another place in this one, fails too.
- **A page that has been read hangs on its parent** in a `OnceLock`, while the process has room for tables. To reach an item then
  takes two or three pointers, and no lock. Beyond that room, pages go through the cache that spilled tables use.
- **Format 9 is a second source of the same fields** (`store/format_9.rs`), in which every part has coding 0. So each part has one
  function that reads it.

## Options that were not built
| | why not |
|---|---|
| Use the paged `Table` as it was, with its list of pages stored | Every access to it takes a mutex and clones an `Arc`, and opening a block takes five accesses. That would have been the path of every query, and not just of those beyond the room. |
| One flat list of pages for each table | It is 1/128 of the table, which is small but not constant: 0.6 MB a table for a billion entries. The tree is hardly more code. |
| Map the tables | [The reasons against `mmap`](segments.md#pread-rather-than-mmap) hold for tables too. |

## What it gains by itself
24 million generated triples, one node of 2 workers with `--memory 768MiB`, old and new in turn on a crowded machine. Each figure is
the mean of six updates, for the whole node, with the report that follows the run. All answers were right.

| | format 9 | format 10 |
|---|--:|--:|
| one update: read calls | 8,500; 8,200; 9,900 | 1,600; 1,300; 2,000 |
| its MB asked | 53; 34; 65 | 5.7; 6.6; 29 |
| its CPU, s | 0.30; 0.28; 0.39 | 0.13; 0.17; 0.22 |
| 8,000 small queries: CPU, s | 13.0; 12.5; 15.5 | 15.2; 15.6; 14.0; 15.8 |
| the share of `store` in their profile | 2.8% | 3.1% |

The limit for an update is a few reads in each segment, whatever its size. In a profile of the new one, the reasoning process had under a
tenth of the samples, and the report 69%. We expected the tables to be all of an update's cost, and the report hid most of the gain.

The queries' totals are higher in the mean, but the profile does not put that in `store`. The machine could not keep up with the rate
in either case, and the two binaries differ in other commits too. That is to be measured again on a quiet machine.

## What changes for damage
A damaged page used to fail the opening. Now it fails whoever first needs it, as a damaged block always did, and the file is then set
aside in the same way. The scrub finds it if nobody does. `a_page_that_is_damaged_after_opening_is_reported` asserted that opening
fails, and now asserts that both a scan and `verify` fail, before and after reopening, and that a look-up elsewhere is right.

## Left to do
- **A large segment of format 9 stays so until it is merged or rebuilt**, and until then opens as slowly as before. The choice of
  merges reads only the catalog, which does not know a file's format. A merge of one segment would convert it.
- **Pages are plain `postcard`**, about 50 bytes a block. First entries and ends rise, so deltas should halve that. It would be a third
  variant of `Top`, under a new coding of each part.
- **One cache that evicts.** The plan was a `quick_cache`, keyed by file and offset, with cursors that hold their present page.
  [What was built](one-cache.md) has such cursors, and another cache.
