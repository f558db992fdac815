# An intruder wrote on after the purge

Case: `leak-intruder-writes-for-a-second-after-the-purge`. Found by a model that tested [the fix which caused it](one-ended-backend-reset-a-role.md).

**How it showed.** A password was changed and the role's backends were terminated. While one client read nothing, a client with the old password stored rows
for another second. If the unread backend was the role's only one, it was never cut off.

**Cause.** A backend whose end had not been read counted as a survivor. And an evicted client only lost its socket, so a request that had been read still ran.

**Fix.** While some client has an older secret, each new backend serves only after the server has said which leased ones are left. So does a review begin.
A backend that the census has missed counts as lost. An evicted client is ended as by `KILL`, and its login gets no backend until it has gone, for at most a second.

**Cost.** One query for each new backend of such a login. Where only the proxy checks passwords, that is every login with one, and after a loss its statements
wait until the stored password has been read again.

**Test.** `TestNothingOfAnIntruderRunsAfterAPurgeThatIsPartlyUnseen` in test/access.
