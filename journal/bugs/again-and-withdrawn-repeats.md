# `--again` did nothing, and a withdrawn repeat stopped the job

**Found by** an independent test of the nightly job.

**How it showed.** `--replace --again` left a file that 0.4 had misread as it was. Once `ID-2` was withdrawn, every later `ingest` of the file failed, although `ID` was in force.

**Cause.** A file that nothing had undone was never due. Only a file's last batch was looked at.

**Fix.** With `--again` the node compares the file with its batch. A withdrawn repeat is skipped, and the file is refused only if it would be due for the same reason as then.

**Test.** `again_replaces_what_an_earlier_release_has_made_of_the_same_file` and `once_a_repeat_is_withdrawn_the_file_stands_as_it_did_before`.

**Cost.** `--replace --again` uploads an unchanged file, unless that is N-Triples or N-Quads.
