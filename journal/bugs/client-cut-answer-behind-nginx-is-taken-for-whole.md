# An answer that was cut behind a proxy was taken for whole

**Found by** a review of 0.6. An export whose node died was put in place, with status 0.

**Cause.** The end of the body counted as the end of the answer, even within a zstd frame, or without a length or chunks.

**Fix.** A compressed answer must end its frame. A plain one must have an end that HTTP marks, by the test that downloads had. If it has none, it is asked for again, compressed. A plain answer through two proxies, of which only the inner one drops the mark, still cannot be told. Answers are plain only from the same machine, or under `--compress false`.

**Test.** `an_answer_through_a_proxy_is_whole_only_if_it_shows_its_end`.
