# A prepared statement's names were read in a later encoding

Case: `wrong-prepared-names-are-read-in-a-later-client-encoding`. Found by a model testing real clients.

**How it showed.** After a change of `client_encoding`, a prepared insert into `aufträge` got 42P01.

**Cause.** Only a text with a string was parsed again under its old settings.

**Fix.** So is any text beyond ASCII whose encoding has changed.

**Cost.** None.

**Test.** The case, in test/known/fixed.
