# The console showed an expired token's queries to the next person

**Found by** an independent test of the console, with `client-console-expired-session-keeps-queries`.

**Cause.** Only the button cleared the browser's storage, and it was hidden once a token was refused. Closing the window left the queries too.

**Fix.** The storage notes whose it is, and is emptied when somebody else signs in. The button stays while anything is stored.
Emptying it at expiry would have been simpler, but a provider's tokens expire every hour, and curators would lose their queries each time.

**Test.** `queries_are_kept_only_for_their_writer` in `crates/cli/tests/web/outcomes.py`.

## Leads beside it
These were judged from the code, and left as they are.
- An edit of a page whose version is gone is not compared with that version. Its triple must still be there, and its preview shows the present state.
- Stop does not stop an update that has been sent. The page then announces its version, with Undo.
- A page cannot delete the browser's history, which has the address of each term that was opened.

## After an independent test
Signing out of one window removed the note, while another window went on storing queries. The note is now written with each of them. Queries that 0.4 has left have none, and go to the first who signs in.
