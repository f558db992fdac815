# A revoked startup option was admitted beside a switch

Case: `leak-revoked-startup-option-is-admitted-beside-a-switch`. Found by a model testing the fixes of logins.

**How it showed.** With `-e` among its options, a login kept a setting that it may no longer make.

**Cause.** The node does not read such options, and so found none that needs a right.

**Fix.** Options that it does not read are tried at each login.

**Test.** The case.
