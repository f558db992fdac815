# An unrelated ident line locked trusted clients out

Case: `wrong-unrelated-ident-line-locks-out-trusted-clients`. Found by a model testing the fixes of logins.

**How it showed.** On 15, and for replication, local clients were asked for passwords.

**Cause.** The fix of [ident-looked-like-trust](ident-looked-like-trust.md) counted any such line.

**Fix.** Only one that may fit counts, behind none that surely does.

**Test.** The case.
