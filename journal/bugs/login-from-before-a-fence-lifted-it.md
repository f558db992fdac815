# A login from before a fence lifted it

Suspected by a model reading [an earlier fix](fence-missed-idle-and-pinned-backends.md), and shown by another with a relay that delays one login.

**How it showed.** A backend logged in just before the primary was made read-only, and was ready just after the node had noticed. The node took the primary
for writable again, a `BEGIN READ WRITE` committed there, and the switchover lost its row.

**Cause.** Every dial that succeeded ended the outage, however long ago it had looked at the server.

**Fix.** A backend whose dial was under way when a fence was noticed is closed, and its request waits on. Nor is one handed out that was changing its kind at that moment.
That second path was found by reading, and has no test.

**Cost.** One more login for each such dial.

**Test.** `TestLoginFromBeforeAFenceDoesNotLiftIt` in test/access, which failed without the fix.

**So did a login that cannot see the fence,** found by the same model. Once the fenced server refuses the proxy's own login, clients dial again. A role with its own value of
`default_transaction_read_only` then got in, and its row was lost. Such a dial now counts as unanswered. So if that fence is lifted while the proxy's own login is still refused,
the role waits until some other login succeeds. `TestLoginThatCannotSeeAFenceDoesNotLiftIt` in test/access failed without that.

## A limit: the proxy's own login is refused

A role with its own `default_transaction_read_only` cannot see the server's. If the proxy's own login is refused too, no backend can show that a fence has been lifted,
and that role's clients get 57P03 before anything runs (`limit-lifted-fence-keeps-out-a-role-with-its-own-default`). The node is unready then, and its log names the refusal.
The node's own backends now stay through a read-only fence, and two checks that pass on them lift it: `hang-lifted-fence-keeps-out-a-role-with-its-own-default`, in test/known/fixed.
They are closed once a dial fails in another way, so that they hold up no smart shutdown. The limit remains only if they have been ended too.
