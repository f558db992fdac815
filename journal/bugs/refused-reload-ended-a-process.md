# One refused setting ended all of an older process's clients

Case: `wrong-reload-that-an-older-process-refuses-ends-its-clients` and `wrong-upgrade-that-replaces-a-standby-ends-the-primarys-clients`. Found by a model testing
upgrades.

**How it showed.** A lower `max-backends`, or another host in one section, did that.

**Cause.** Any failure of its reload drained it. An earlier fix had caused it.

**Fix.** It takes any limit, and drains only the upstream whose hosts it cannot take.

**Cost.** Pins in an older process do not refuse a lower limit.

**Test.** Both cases, in test/known/fixed.
