# RESET dropped the tenant or role given at login

Cases: `loss-reset-drops-tenant-given-at-login`, `loss-reset-role-drops-role-given-at-login`, `loss-reset-in-function-stores-row-without-tenant`,
`loss-set-config-with-null-drops-login-value`, `loss-startup-option-converted-from-client-encoding`, `wrong-set-role-none-after-reset-is-undone`,
`wrong-options-that-act-only-at-login-are-refused-or-ignored`, `wrong-read-only-startup-option-blocks-other-logins`,
`wrong-reset-takes-the-transactions-snapshot`. Found by models testing settings, logins and random sessions.

**How it showed.** After a reset, rows got the role's default tenant, role or schema. `SET ROLE NONE` was undone. Options such as `-S` were
refused, and `-c seed` and `-c session_authorization`, which the server ignores, were applied.

**Cause.** Startup parameters reached a backend by `set_config`, and their return after a reset was imitated by guessing from values.

**Fix.** A client's statements run on backends that have logged in with its parameters. See [startup-options](../startup-options.md).

**Cost.** Clients with different parameters share no backend for what passes through. After a change of password, a client with a custom
setting among them needs a backend that was opened before.

`application_name` has [a fix of its own](query-reset-the-name-to-nothing.md).

**Test.** test/sessions/testdata/startup.txt; `TestClientsThatDifferInTheirNamesShareBackends` and `TestRotatedPasswordWithStartupParameters` in test/access.
