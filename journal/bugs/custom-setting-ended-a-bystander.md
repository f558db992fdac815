# After a change of password, one client's custom setting ended another's session

Case: `wrong-custom-setting-ends-other-client-after-password-change`. Found by a model testing logins, rights and limits.

**How it showed.** The other client got 28P01, though a backend of its login was idle.

**Cause.** A backend that has had a custom setting served only clients that have it, and no other could be opened.

**Fix.** While the server refuses a login, its clients take such a backend too.

**Cost.** There the setting reads as `''` in place of NULL, never with its value. No SQL removes the name, so the only other choice is to end the session.

**Test.** `TestRotatedPasswordWithAnotherClientsCustomSetting` in test/access.
