# An escaped application name was cut

Case: `wrong-application-name-beyond-ascii-is-cut-on-the-next-backend`. Found by a model testing clients.

**How it showed.** From PostgreSQL 16 on, an audit column stored only the first eight letters of a Cyrillic `application_name`.

**Cause.** The server cuts a name to 63 bytes, and then prints each byte beyond ASCII as four characters. The node set that longer text on the next backend, which cut it again.

**Fix.** A name that is too long only for its escapes is set by its bytes, in the database's encoding. Other names cost nothing more.

**Test.** The last script of test/sessions/testdata/reparsed.txt.
