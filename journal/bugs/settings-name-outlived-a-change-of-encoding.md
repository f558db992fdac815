# A setting's name beyond ASCII reached other clients

Case: `leak-settings-name-beyond-ascii-outlives-a-change-of-encoding`. Found by a model that followed a tester's lead.

**How it showed.** After `SET app.ä = 1; SET client_encoding = LATIN1` the client had lost its value, and others read `''` for NULL.
Of 19 ways to make such a name, in six pairs of encodings, only those that left UTF8 afterwards were wrong.

**Cause.** The proof asked for the encoding at the statement. The node then read the setting back, by its name in UTF-8, under the new one.

**Fix.** A client that has such a name and ends a transaction in another encoding becomes an owner, as if it had made the name there.

**Cost.** A pin for such a client.

**Test.** The case.
