# The chunk of a failed upload counted as lost history

**How it showed.** `consensus-failed-upload-blocks-restore`, and now and then the fault scenario `damaged-witness`. The node that knew of lost history had lost
one of its two history files. `restore` was refused for "the upload in the files 49-*", though every batch had been salvaged.

**Cause.** Unless its two files were alike, a node took every chunk without a record for a batch whose record was lost. It could not tell whether the remaining
file was whole, since one that is old or cut short looks just as sound.

**Fix.** `consensus/history/end`. After each write the node notes the file's length and hash in `history.end`. A copy that has those bytes is whole, and puts
nothing in doubt. A record of ended jobs in the file itself would not have done: an upload may still be open when the node stops.

The opposite mistake was there too. A node in doubt that waited for its cluster had both files written anew by the scrub, and after another restart it trusted
them. The note now says that they are in doubt, until they have been compared.

At first an old note also vouched for a copy that was plainly damaged after the noted end. A copy with a damaged record is now never taken for whole.

**Tests.** `the_chunk_of_a_failed_upload_is_no_lost_history_while_either_history_file_is_whole` (storage), and
`a_node_is_in_doubt_unless_a_copy_is_whole_and_stays_so_until_it_has_compared` (consensus).

**Cost.** One more small file, and a write to it for each change. That is not synced, so after a power loss the note may be some seconds old. It misleads only if
then one copy is lost too, and the other is cut back to within those seconds. A directory of 0.2 has no note until its first start.
Two sound copies that are alike were at first [trusted whatever end the note gave](old-history-files-trusted.md).
