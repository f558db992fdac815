# Two spellings of a startup setting changed places

Case: `wrong-two-spellings-of-a-startup-setting-change-places`. Found by a model reading the code against PostgreSQL's source.

**How it showed.** With `timezone` and then `TimeZone`, either held, and local times were stored wrongly.

**Cause.** The parameters were kept in a map.

**Fix.** Each but the last of a name joins the end of `options`, which the server applies first and in order.

**Test.** The case, and `wrong-second-datestyle-of-a-login-undoes-the-first`.

**Not taken.** Keeping only the last is wrong for `DateStyle`, whose values add up, and hides a bad first value. The second test guards against that. Appending to `options` as text failed if that ended in `--` or a backslash, as a model testing this fix saw.
