# A login trigger's setting was lost past 1,024 names

Case: `loss-login-triggers-setting-is-lost-past-1024-names`. Found by a model filling the node's bounds.

**How it showed.** Rows were stored without their tenant.

**Cause.** The list of the custom settings that definitions name ignored further names, and was taken for complete.

**Fix.** The bound is gone. The list grows with the database's definitions, as the other caches of them do.

**Test.** The case.
