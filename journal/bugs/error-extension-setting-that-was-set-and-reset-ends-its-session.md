# A setting that was taken back ended its session

Case: `error-extension-setting-that-was-set-and-reset-ends-its-session`. Found by a model testing real clients and schemas.

**How it showed.** A client set and reset `pg_trgm.similarity_threshold` in one request, before the library was loaded. On a backend that had loaded it, its next statement got FATAL 22023.

**Cause.** The server does not tell the source of a setting that no library has defined. The node took the empty text that a reset leaves for the client's own value, and gave it to a backend on which the setting has a type.

**Fix.** If a request may have taken a setting back, and its value is empty like its default, it counts as unset. And a used backend that refuses the value of a custom setting is replaced, since a new one has not loaded that library.

**Test.** The case, and `TestLibrarysSettingThatIsMadeBeforeItIsLoadedEndsNoSession`.
