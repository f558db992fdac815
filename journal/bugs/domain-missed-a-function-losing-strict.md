# A domain missed its function losing STRICT

Case: `wrong-domain-misses-its-function-losing-strict`. Found by a model that followed a tester's lead.

**How it showed.** A check passed NULL to a strict function in PL/pgSQL. After `CALLED ON NULL INPUT`, a new client stored a row that is refused directly.

**Cause.** A backend replaces such a call by NULL once and for all. The proof knew that only of bodies that are inlined or computed.

**Fix.** A call with a constant argument that may be NULL counts as kept too, so the backend is closed once the function changes.

**Cost.** Rows pass through if their domain's check has both a NULL and a call of a user's function.

**Test.** The case.
