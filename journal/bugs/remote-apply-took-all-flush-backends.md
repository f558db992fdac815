# Commits at remote_apply took all flush backends

Case: `hang-remote-apply-clients-take-all-flush-backends-from-the-others`. Found by a model testing merged writes.

**How it showed.** While a standby's replay had stopped, an insert at the default level got 53000, since other clients of its role had set `remote_apply`.

**Cause.** All of a login's flushes shared one queue in the pool, and only a queue without a backend may pass the limit on flushes.

**Fix.** Flushes with that setting have a queue of their own. Under a role's or database's limit they leave one place, [as blocked rows do](blocked-rows-filled-a-roles-limit.md).

A model testing that found the same where `remote_apply` is the default and one client lowers it: `hang-remote-apply-as-a-default-still-takes-all-flush-backends`. So those that set a lower level have a queue of their own too. Flushes that wait by a default can still fill a role's or database's limit.

**Cost.** Under such a limit, fewer of them run at once. While they fill the limit on flushes, the login's others run one at a time.

**Test.** The case.
