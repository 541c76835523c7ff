# Slow uploads wait in a spool

## The problem
An upload held one of a node's turns while the node waited for its client. [Three rules for choosing a victim](bugs/slow-clients-keep-out-others.md) had been added in turn, and 64 slow senders
still kept everybody else from a node with 32 turns.

## Options
Only the last was built.

| | |
|---|---|
| spool every upload | Simple, but a first run would write its text to the disk, and parse nothing until the last byte. |
| spool an upload that begins slowly | It needs a rate. A pipeline that is slow to start would be spooled whole, and a client that begins quickly and then drips still holds its turn. |
| give the turn back while the client is silent | The thread and the parser stay, and those are what the turn stands for. |
| **keep a quarter of the turns for uploads that have arrived whole** | Chosen. An upload streams if one of the other turns is free. Otherwise it goes to a nameless file until it is whole, or until such a turn comes free. |

Nothing is timed and nobody is broken off for a turn. An upload that finds a turn takes the same path as before.

## What it costs
Beyond three quarters of the turns, fast uploads are written to the disk once more, where they used to wait in their sockets. A bad line in such an upload is reported only once it has a turn.

## Left
- One rule still ends a slow upload: that which holds the memory that only one may have, while others wait for it (`ingest/pace`). A decompressor's window cannot be spooled.
- Unread answers still have their own rule (`http/unread`). Spooling a streamed answer means computing all of it, and an export may be larger than the disk.
