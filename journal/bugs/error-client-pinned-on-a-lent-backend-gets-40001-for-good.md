# A client stayed pinned on a lent backend

Case: error-client-pinned-on-a-lent-backend-gets-40001-for-good

**Found by** a model testing rights and shared backends.

**How it showed.** After `SET default_text_search_config`, each insert that reached a domain got 40001 until the session ended.

**Cause.** Only the pins that a verdict shows kept a statement off a lent backend.

**Fix.** Only settings that cannot pin are made there, and no text with a word such as 'now' runs there. A client that a fault pins there gives the backend up at its first error.

**Test.** [The case](../../test/known/fixed/error-client-pinned-on-a-lent-backend-gets-40001-for-good.py), and `test/sessions/lent_test.go`.
