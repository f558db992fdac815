# A sweep missed names of settings

Case: `loss-setting-with-a-name-beyond-ascii-is-not-swept`. Found by a model that read the code.

**How it showed.** Under `unproved-code=share`, dynamic SQL made a setting that a view reads. It was lost if its name had a `$` or a letter beyond ASCII.

**Cause.** The search of the definitions knew only letters, digits and `_`. Where it took over 20 ms it was also put off, and the old list counted as complete; no case shows that part.

**Fix.** It takes each name that the server does, in UTF8, and is never put off. A client in another encoding that has made such a name becomes an owner, now also under `share`.

**Cost.** With a very large catalog, each sweep that follows a change pays for one pass over six catalogs.

**Test.** The case.
