# A trigger in C was taken at its word

Case: `wrong-c-function-that-claims-to-be-stable-hides-its-draw`. Found by a model that checked the manual's stated limits.

**How it showed.** A trigger that was declared `STABLE` drew an ID, and its client kept an old `lastval()`.

**Cause.** The proof believed the volatility of any function in C. Nothing on the server depends on a C trigger's, so a wrong one goes unnoticed.

**Fix.** A trigger from a library that the proof does not know is unproved, whatever it declares.

**Cost.** Its clients become owners.

**Left.** Any other function in C is still believed, as by the planner, which may skip or repeat its calls. Doubting those would make an owner of whoever uses a type from an unknown extension.

**Test.** The case.
