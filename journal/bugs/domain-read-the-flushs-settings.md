# A domain's CHECK read the flush's settings

Case: `wrong-domain-check-reads-the-proxys-settings`. Found by a model in an earlier test of 0.1.0.

**How it showed.** A domain refused rows from one `application_name`. Through the proxy that application's row was stored.

**Cause.** Only a table's own expressions were searched for `current_setting`, so the domain's check ran with the flush's value.

**Fix.** The checks of domains are vetted with the table's. An insert passes through if one reads anything but a custom setting by a constant name.

**Cost.** Those inserts no longer merge.

**Test.** "a domain's CHECK reads a setting that a flush has its own value for" in test/merging/testdata/cases/refusals.txt.
