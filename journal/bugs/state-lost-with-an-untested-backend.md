# A session went on without a setting that its lost backend had

**Found by** a model testing clients and broken links. Case: `loss-setting-vanishes-when-backend-is-lost-after-reply`.

**How it showed.** A newly replaced function set `search_path`, the backend was lost just after its reply, and the next insert went to the
wrong schema.

**Cause.** The session outlived its backend if the hint said that nothing was left there. Only the scrub's test shows whether the hint is up to
date, and that had not answered.

**Fix.** The definitions are read again on another backend. If they may leave state, have changed since the saving, or cannot be read, the session ends.

**Cost.** A client whose backend is lost between its reply and the scrub now loses its session if the database is down too.

**What that broke.** `TestShortCampaign` failed once after a crash of the primary. Such a session was ended by an unasked FATAL 08006, which its client read as
the answer to its next insert, and so had to count as uncertain. Unless it was known to leave state, or listens, the session now waits for that request, and refuses it with an
ERROR and ReadyForQuery. The campaign is unchanged, and the test below demands the same.

**Test.** `TestSessionDoesNotOutliveASettingThatNoHintKnew` in `test/sessions`.
