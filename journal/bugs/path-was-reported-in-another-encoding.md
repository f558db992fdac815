# `search_path` was reported in another client's encoding

Case: `wrong-search-path-is-reported-in-another-clients-encoding`. Found by following a model's lead.

**How it showed.** On PostgreSQL 18, a UTF8 client with a path beyond ASCII was told that path again, in EUC_JP.

**Cause.** The server reports no value again when only the encoding changes. So a backend's last report differed from the client's, and passed for news.

**Fix.** Once a backend has the client's settings, a difference between two values beyond ASCII is taken over in silence, unless the server has reloaded.

**Cost.** None measured.

**Test.** The case.
