# A function stayed compiled under another client's settings

Case: `leak-variable-conflict-decides-for-the-next-client`. Found by a model that tested a neighbouring fix.

**How it showed.** One client set `plpgsql.variable_conflict` and called a function. The next client's call followed that setting, and not its own.

**Cause.** PL/pgSQL reads that setting and `plpgsql.print_strict_params` when a backend first runs a function, and no reset makes it do so again.

**Fix.** A backend serves only clients that have the same two values as its first. A transaction that begins by changing one gets a backend that no session
has had, and any that changes one costs its backend.

**Cost.** Such a client closes the idle backends that it meets until it finds or opens its own. A role's default or a startup option costs nothing.

**Open.** `wrong-variable-conflict-set-late-meets-a-compiled-function`: a transaction that is under way cannot move to another backend.

**Test.** The two scripts on compiling in test/sessions/testdata/plans.txt.
