# A session went on without a setting that its lost backend had

**Found by** a model testing clients and broken links. Case: `loss-setting-vanishes-when-backend-is-lost-after-reply`.

**How it showed.** A newly replaced function set `search_path`, the backend was lost just after its reply, and the next insert went to the
wrong schema.

**Cause.** The session outlived its backend if the hint said that nothing was left there. Only the scrub's test shows whether the hint is up to
date, and that had not answered.

**Fix.** The definitions are read again on another backend. If they may leave state, have changed since the saving, or cannot be read, the session ends.

**Cost.** A client whose backend is lost between its reply and the scrub now loses its session if the database is down too.

**Test.** `TestSessionDoesNotOutliveASettingThatNoHintKnew` in `test/sessions`.
