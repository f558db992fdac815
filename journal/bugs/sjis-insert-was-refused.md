# A Shift JIS insert with a statement behind it was refused

Case: `wrong-sjis-clients-insert-with-a-statement-behind-it-is-refused`. Found by a model testing real clients.

**How it showed.** It got 42601.

**Cause.** That of [sjis-literal-hid-a-set-role](sjis-literal-hid-a-set-role.md): two statements counted as one.

**Fix.** The same.

**Test.** The case.
