# An owner's setting lost its name at `DISCARD ALL`

**Partly open.** Found by following a model's lead.

**How it showed.** After `DISCARD ALL`, a custom setting that an owner had made read as NULL. Directly it reads as `''`.

**Cause.** That command ends the ownership, and the backend is closed. An owner's local settings were never read back.

**Fix.** They are, as any other client's.

**Cost.** One query for each new name.

**Test.** "an owner's local setting keeps its name past DISCARD ALL" in settings.txt.

**Open.** A name that is computed: `wrong-computed-settings-name-is-lost-at-discard-all`. [No SQL lists it](../owners.md). The client would have to stay an owner for life,
so a pool whose connections each ran such code once would fill the pins. That was not built.
