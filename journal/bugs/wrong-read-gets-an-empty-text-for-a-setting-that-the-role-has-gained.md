# A read got '' for a setting that the role had gained

Case: `wrong-read-gets-an-empty-text-for-a-setting-that-the-role-has-gained`. Found by a model trying suspected losses.

**How it showed.** A client from before `ALTER ROLE .. SET app.tenant` read `''`, where directly it reads NULL or gets 42704.

**Cause.** Each new backend of the role has the name, and none can forget one. Only writes were refused, so as not to fail `nullif(current_setting(..), '')`.

**Fix.** The proof tells that spelling from all others, and those get 55000 before they run. That covers `SHOW` and merged reads. Writes with that spelling are no longer refused.
No fix gives NULL, since only backends from before the default could. The refusal is the open case `error-read-of-a-setting-that-the-role-has-gained-is-refused`.

**Test.** The case, which accepts the refusal, and `TestGainedSettingIsNeverReadAsEmpty`.
