# A comment hid a reset

Case: wrong-comment-hides-a-reset-and-its-caller-gets-another-zone

**Found by** a model trying suspected losses.

**How it showed.** A cast that came and went led a lent statement to a function that read the server's zone.

**Cause.** The search for resets was a regular expression, which a semicolon in a comment ended.

**Fix.** The search is deleted. Code that names one of the database's own types is not lent to. [What stays](../lent-backends.md#what-stays) has the limit of that.

**Test.** [The case](../../test/known/fixed/wrong-comment-hides-a-reset-and-its-caller-gets-another-zone.py), and `test/sessions/lent_test.go`.
