# A session ended without a word after an ordinary error

Case: `wrong-session-ends-unannounced-after-ordinary-error`. Found by a model's fault campaign.

**How it showed.** A backend was lost just after a statement's own error. The client's next insert met only a close, so it could not know that this had not run.

**Cause.** The request had had its error, so the loss was told to nobody.

**Fix.** Outside a transaction, the next request gets the loss as its error, which says that it has not run.

**Cost.** The client's connection stays open until its next request. No backend is held meanwhile.

**Test.** `TestLossBehindAnErrorIsToldToTheNextRequest` in test/sessions.
