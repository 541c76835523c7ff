# Going back to a repacked release of 0.4 undid an erasure

**Found by** rereading [the fix for the latest release](upgrade-repacked-file-undoes-erasure.md).

**Cause.** The file was compared only with the last batch that it might be, since each comparison sends all of it.

**Fix.** It is also compared with each earlier one that is older than an erasure, and has as many triples as the file.

**Cost.** While there are such batches, the command parses each new gzip file of that graph once itself, to count its triples.

**Test.** `an_earlier_file_of_release_0_4_is_known_after_an_erasure_although_it_is_packed_anew`.
