# An export of the latest version ended with 410

Found by an independent test of the clients: `client-export-of-latest-gets-410`. After its node was restarted, a long export began again, but asked for the version that had been the latest at first.

Each try now asks which is the latest, unless the user has named one. Test: `an_export_that_breaks_off_is_begun_again_only_if_its_start_can_be_taken_back`, whose node now drops that version.
