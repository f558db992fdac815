# `currval()` of a set is refused

**Open.** Case: `wrong-currval-of-a-set-is-refused`. Found by a model testing drivers.

**How it shows.** `SELECT currval(unnest(..))` fails with 42804 once the session has a value.

**Cause.** The call is [rewritten](../sequence-values.md) into a `CASE`, where no function may return a set.

**Tried.** In SQL alone: `(ARRAY[set_config(.., argument), CASE ..])[2]` takes a set and gives the values. But its column is named `array`, and only a `CASE` keeps the call's name.
The text does not show which functions return sets, so every call would lose its name.
