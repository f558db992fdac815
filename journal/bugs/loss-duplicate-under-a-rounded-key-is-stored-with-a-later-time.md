# A duplicate under a rounded key was stored with a later time

Case: loss-duplicate-under-a-rounded-key-is-stored-with-a-later-time

Found by a model testing the core's blocked rows.

**How it showed.** A plain insert met 23505 with its time of arrival, and was then stored under a later second. That second's true row was refused.

**Cause.** A row that fails in a flush runs again as its client's text, which reads the clock anew.

**Fix.** A held row with its time of arrival gets its verdict from a patient flush without guards, which passes a duplicate's error on.

**Test.** test/known/timed/loss-duplicate-under-a-rounded-key-is-stored-with-a-later-time.py, and TestHeldDuplicateUnderARoundedKeyIsRefused.
