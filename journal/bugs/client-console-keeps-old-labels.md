# The console kept an earlier version's labels

**How it showed.** `client-console-keeps-old-labels`: after a visit to old changes, the latest version was shown with old labels.

**Cause.** One cache served all versions and pages.

**Fix.** Each page begins with an empty cache, which takes only answers for the versions that the page shows.

**Test.** `a_page_has_the_labels_of_its_version` in `cli/tests/web/editing.py`.

**Cost.** Each page asks for its labels again.
