# A trigger that routes by a number made owners

Case: `wrong-trigger-that-routes-by-a-number-refuses-most-writers`. Found by a model that ran common patterns.

**How it showed.** With `'reading_' || NEW.site`, all writers past the eighth got 53300.

**Cause.** The proof did not know the types of a row's fields, so any text could have been spliced in.

**Fix.** A trigger's description has its table's integer columns. That of a partition's trigger has none, nor has one that is reached through a name that is not known.

**Cost.** None.

**Test.** `software.sql` of `TestVerdicts`.
