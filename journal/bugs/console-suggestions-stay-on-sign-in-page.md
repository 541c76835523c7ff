# Search suggestions stayed on the sign-in page

**Found by** an independent test of the console, as a lead. When a token ended, the page was emptied, but the search box kept its words and the labels that it had suggested, for the next person to read.

**Cause.** The box is in the header, and only the main part was emptied. Signing out reloads the page, and so had no such fault.

**Fix.** Asking for a token resets the search form, which also stops a search that is under way.

**Test.** `an_ended_sign_in_leaves_no_suggestions`, in a browser.
