# Some triggers hid a rounded key

Cases: `loss-trigger-that-also-makes-a-uuid-hides-its-rounded-key`, `loss-key-that-a-trigger-makes-of-the-time-alone-keeps-no-distance`, `loss-null-for-a-key-that-a-trigger-fills-with-a-time-keeps-no-distance`. Found by a model that read the late fixes.

**How it showed.** Of three rows that came 2.3 s apart during a `PAUSE`, two got `INSERT 0 0`.

**Cause.** The planner knew only what a trigger does as a whole, and guessed which of its calls and reads belong to which column. It also took rows for unrelated if they differed in any value that reaches the key, although `lower()` or `left()` may make those equal.

**Fix.** `plain` lists a trigger's assignments, each with the columns and functions behind it. Three rules follow, which fail closed.

- A column is an ID only if every assignment to it plainly has one, and so has its default. `random()` alone is none, since it may give one digit.
- It has no time only if no assignment can give it one. A variable holds all that it is ever given.
- Only a value that is compared as it was sent, and has one spelling, surely tells rows apart. If a key has others, its rows are also in a second, wider series without those.

We first meant to keep only the wider series. But a row is held only if it came a grain after the last of its series, so a wider one can hold fewer rows.

A unit is now in each of its rows' series whose grain is known to be over a millisecond. So such units keep their distance if their keys only overlap, and from single rows.

The same guess held rows back under a key with no time at all, if a trigger made a slug and also stamped another column. After a pause of 5 s, such a tenant's inserts stayed 5 s late. A model testing merged statements found that.

**Cost.** More tables are one series: those whose trigger makes a key of the running clock and of `random()` alone, or of an ID in a variable, and those with a rounded time beside a computed part. After a stall, their rows that came over a millisecond apart get a commit each.

A model testing this fix found two forms that it had stopped spacing: `coalesce(device, id)` counted as an ID, and a variable's alias as timeless. A value that chooses among its parts, or plainly cuts them, is now no ID, and aliases are followed. Nor is one from a helper that is given another column, or a client's own expression with a parameter.

It also found that one short lock then delayed all devices for many seconds: `hang-short-lock-delays-all-devices-under-a-computed-key-for-many-seconds`. A row headed the wider series while it waited in its own.
It now waits in its own first, and if it was held there, in the wider one only after a duplicate. The median wait fell from 235 ms to 3 in six rounds. `TestRowThatIsHeldDelaysNoOtherDevice` covers that.

**Left.** An ID that a function or a default cuts short still counts as one. With a shorter or unknown grain, units in each row's series [stalled with no fault](rounded-keys-were-found-by-a-list.md). Nothing new was built for those.

**Tests.** The cases; `TestTriggersAndSpellingsHideNoRoundedKey`, each of whose forms lost a row without its fix; `TestRowsWhoseTriggerMakesATimelessKeyAreNotHeldApart`.

The cases of this kind slept between two sends, so a busy node or server could still read both in one grain. They now wait until each write has been read, or directly answered, and sleep then.

The two Go tests stand for four testers' scripts that depend on timing: `hang-slug-trigger-with-updated-at-keeps-a-tenant-a-whole-pause-behind`, `loss-trigger-key-that-only-falls-back-on-the-id-is-not-spaced`, `loss-trigger-key-made-through-an-alias-is-not-spaced` and `loss-key-whose-helper-only-may-return-a-uuid-is-not-spaced`. Each was then right on 18.
