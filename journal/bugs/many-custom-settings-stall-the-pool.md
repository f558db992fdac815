# Thousands of custom settings stall other clients

Cases: `hang-many-custom-settings-stall-other-clients`, `hang-two-clients-with-many-custom-settings-stall-others`. Found by a model testing settings, notifications and cancels.

**How it showed.** One client made 10,000 custom settings, and each statement of another role then waited for about a second.

**Cause.** `Conn.Suits` searched all of a client's settings for each custom name, and the pool calls it under its one lock.

**Fix.** A backend's names are kept sorted, and compared with a client's in one pass. With two such clients a tenth of the other role's statements
had waited 1.4 s or more. Now the longest waited 18 ms.

**Cost.** None.

**Test.** `TestBackendWithManyCustomSettingsSuitsOnlyThoseWhoHaveAll` in internal/upstream/backend, which takes 5 s. With the old search it had not ended after 40 s.
