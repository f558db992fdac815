# A column behind FROM failed the `auth-query`

Case: `wrong-auth-query-with-from-before-a-column-locks-everybody-out`. Found by a model testing the operator's tools.

**How it showed.** Each login got 57P03.

**Cause.** Any qualified name behind that word had to be a relation. An earlier fix had caused it.

**Fix.** It need not exist if its qualifier is itself a name in the query, as an alias is. If it does exist, it is vetted as before.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
