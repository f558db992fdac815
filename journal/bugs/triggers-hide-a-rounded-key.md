# Some triggers hide a rounded key

**Found by:** a model that read the late fixes.

**How it showed:** Of three rows that came 2.3 s apart during a `PAUSE`, two got `INSERT 0 0`.

**Cause:** The planner has three exemptions, which keep ordinary tables with triggers from being spaced. Each is too wide.

| Case | Exemption |
|---|---|
| `loss-trigger-that-also-makes-a-uuid-hides-its-rounded-key` | A column that a trigger with a random function sets counts as an ID |
| `loss-key-that-a-trigger-makes-of-the-time-alone-keeps-no-distance` | A trigger that reads no other column makes no series |
| `loss-null-for-a-key-that-a-trigger-fills-with-a-time-keeps-no-distance` | A NULL meets no other row |

**Open,** with no attempt yet.
