# The client parses, and sends chunks

## The problem
In a profile of a first run of 24 million generated triples, from the first byte, moving the text took about 14% of all CPU time. Parsing, hashing and encoding it took 10%.
The 158 bytes of a triple were copied six times, the kernel cleared a page for each page that went through the socket, and the parser read its piece of 32 MiB from memory and not from a cache.
For another machine, or from a pipe, the client also ran zstd over all of it, and the node undid that.

## Options
| | |
|---|---|
| Tune the node: larger reads, no zeroing, recycled pieces | Not built. By the profile it would save about 4%. It is still what would help `curl` and compressed files. |
| Parse on the thread that receives | Not built. It suits many streams, but one large file would get one core, so it needs a policy beside the present way. |
| **The client parses, and the node checks and saves its chunks** | Built. `Source` could already parse ranges of a file on many cores, through a buffer that stays in the cache. |

## What the node must check
A writer could send anything, and the saved bytes go to the engine unread. So the node unpacks each chunk, which it needs for the content hashes anyway, and accepts only what parsing
could have given: valid canonical terms, each once, blank nodes of this batch alone, kinds in their places, and only additions. A term that fails the vector check is parsed as a line, and must come back
unchanged. The client states the memory that a chunk takes, the node reserves that before unpacking, and refuses a chunk that is larger. The recorded hashes do not depend on the way, so
a retry may come as text.

The check first took 3.7% of the whole run, more than I had guessed. A third of that was a `HashSet` of slices, for finding a term that comes twice. It now uses the parser's vector hash.

A node with very little memory refuses a file's chunks, and gets the text. A pipe cannot be read again, so its chunks are cut to fit the least memory that a node gives to uploads.
Under 8 MiB, and for a pipe that starts slowly, the text goes as before.

## What it gave
One build (3739c1a5), with and without `--compress false`, in turn. 24 million generated triples in four files, four nodes of two workers over loopback, 32 virtual cores whose host was busy. Every answer was right.

| | text | chunks |
|---|--:|--:|
| ingest, s | 3.06, 1.82, 1.63 | 1.03, 1.00, 0.96 |
| to the version, s | 8.81, 6.45, 6.21 | 5.74, 5.53, 5.72 |
| CPU of nodes and clients until idle, s | 78.2, 59.3, 58.6 | 55.4, 54.5, 54.4 |

The first run was also the machine's first. So it saves about 180 ns of a triple, or 7%. **Part of the gain in time is more cores:** a node parses on as many as it has workers, and here the clients had others to use.
A sender with few cores and a fast link loses, and has `--compress false`. Pipes and remote clients should gain more, since zstd goes too, but were not timed.

## What is left
Shares of the whole run's samples, on a crowded machine: parsing 4.7%, reading the file twice 2.5%, its BLAKE3 1%, encoding 2.5%, the node's check under 3.7%, and the two content hashes 2.3%.
The hashes' values are fixed by saved batches. Clearing fresh pages took another 5%, on a virtual machine where that costs 2.6 ns a byte.
