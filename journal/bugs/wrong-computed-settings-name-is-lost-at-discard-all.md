# A computed name was lost at `DISCARD ALL`

Case: `wrong-computed-settings-name-is-lost-at-discard-all`. Found by a model that followed a lead on owners.

**How it showed.** After `DISCARD ALL`, a custom setting with a computed name read as NULL. Directly it reads as `''`.

**Cause.** That command ended the ownership, and only the closed backend had the name.

**Fix.** A client that has made a setting by a name that is not known stays an owner.

**Cost.** Its pool's reset no longer frees its pin.

**Open.** SQL that is wholly unknown may make such a name too. That is kept only if a definition has it, or a statement has read it.

**Test.** The case.
