# A library's settings were unknown on the next backend

Case: `wrong-setting-of-a-loaded-library-is-unknown-on-the-next-backend`. Found by a model following leads.

**How it showed.** After a call of `similarity`, `SHOW pg_trgm.similarity_threshold` got 42704, and a `SET` out of range succeeded.

**Cause.** Nothing recorded which libraries a client had loaded.

**Fix.** A session remembers which of PL/pgSQL, `pg_trgm`, pgvector, `isn` and PostGIS its proofs have met. Each of its backends loads those first, by the validator of functions in C, since `LOAD` needs a superuser.
We first took any library. But a proof meets namesakes too, and loading an unknown one could install hooks that no client had asked for.
Any other library, or one that only an operator on built-in types or an index loads, is still missed, and one that another client has loaded is still there, as if it were preloaded.

**Cost.** A round trip for each backend and each library, once.

**Test.** The case.
