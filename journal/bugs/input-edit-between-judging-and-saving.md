# An edit that came while an unchanged file was sent anew was undone

**Found by** rereading the rule for repeated files. A file was due, a curator deleted a triple or dropped the graph, and the file then landed over that with status 0. An erasure could be undone in that way too.

**Cause.** The command judged by one request and saved by another, on no condition. A draft's publication checked only what came after the upload had begun.

**Fix.** The upload has `repeats` and `judged`, and the catalog takes it only if no batch has come since the node tested those. [The options](../repeating-a-file.md#the-upload-carries-its-condition).
An import that waits for its release is tested when it arrives, and for erasures once more when the release does.

**Cost.** One more request for a file that has been saved before, and none for a new one. A file that is disturbed is judged and perhaps sent again, up to 20 times.

**Tests.** `an_edit_between_the_judging_and_the_saving_of_a_file_stays` and the two after it, and `a_repeated_import_is_not_saved_if_an_erasure_has_come_while_it_was_held`, in `drafts/corrections.rs`.
