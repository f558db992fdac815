# A setting that could not be made again ended sessions, or changed

Cases: `leak-privileged-setting-ends-other-clients`, `wrong-privileged-setting-made-under-set-role-ends-sessions`, `leak-hidden-setting-made-before-set-role`,
`wrong-real-valued-setting-loses-digits`, `wrong-setting-that-became-invalid-ends-session`. Found by models testing settings.

**How it showed.** A setting made with another role's rights, or whose right was then revoked, ended its client's session and a bystander's with 42501.
One that the current role may not read was lost. A real number lost its seventh digit. A custom setting with the prefix of a loaded library ended its session.

**Cause.** Every setting was taken to be one that the login can read in full, make and undo.

**Fix.** A backend is cleared by `RESET ALL`, which needs no right. The scrub gives the client's settings again in the same transaction, so if the server
refuses one, they are all still there, and the client is pinned. Settings are also listed with the login's rights. One that stays hidden, or has
more digits than the server prints, pins too. A backend that refuses a prefix is replaced. A setting that has become invalid can be reset.

**Cost.** Those pins. A flush's backend gets all of its settings again when one changes.

**Still open.** `wrong-invalid-setting-ends-session-at-next-query`: a setting that becomes invalid while its client has no backend, as when its role is dropped, ends the session at any other
statement than its reset. No backend can be given it, since `SET`, `set_config`, a startup option and a function's `SET` clause all check the value. Going on without it would
silently use another text search configuration or role. Only a pin from the `SET` on would do, and that would stop the merging of all who make such a setting.

`wrong-computed-real-setting-is-rounded`: the server prints six digits, so a computed number whose sixth is a zero looks complete. `SHOW`, `pg_settings` and `set_config` all print alike, so only a pin keeps the rest.
A pin for each computed real number was built, and the case passed. But `set_config('random_page_cost', (1 + 0.1)::text, false)` then pinned too, which stops that client's merging and waits when
no pin is free. Each function that sets a tenant from its argument also paid for a listing of all settings. So it was taken out.

**Test.** test/sessions/testdata/unmovable.txt.
