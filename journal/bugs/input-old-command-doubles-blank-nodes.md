# The command of 0.3 doubles blank nodes

**Found by** the review of 0.4. **Shown by** `input-old-command-doubles-blank-nodes`: one sample became two.

**Cause.** The two commands derive other ids from one file.

**Fix.** A node refuses a new id of 0.3's form, from a client without a `User-Agent`, if a later command has saved a file of that name.

**Test.** `the_command_of_an_older_release_cannot_save_a_file_once_more`.
