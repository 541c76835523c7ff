# A file in the place of a folder kept a node from starting

**How it showed.** `consensus-file-for-folder`: the node exited at every start, or never wrote its history file.

**Cause.** What is missing was made anew, but nothing made way for it.

**Fix.** When a node claims its directory, it renames each entry of the wrong kind to `*.misplaced-*`.

**Test.** `bad_disks::a_node_starts_with_files_in_the_place_of_folders_and_the_reverse`.
