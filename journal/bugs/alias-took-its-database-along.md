# Dropping an alias ended the database's other clients

Case: `wrong-upgrade-that-drops-an-alias-ends-the-databases-other-clients`. Found by a model testing upgrades.

**How it showed.** Writers that had asked for its own name were cut off.

**Cause.** The older process barred the database. An earlier fix had caused it.

**Fix.** It ends only the alias's clients, and waits for them.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
