# Fixed reserves

This undoes the lending of [shared-budget](shared-budget.md).

## The problem

A lease cannot be taken back, and all may block at once. Lending an idle reserve therefore gives it away for as long as a lock lasts.
Each such case had been patched with more memory: of demand, of logins, of leases from before a fall of the share. [Six were still open](bugs/reserves-followed-recent-history.md).

## The design

What is kept depends on the budget's size, and on whether the server allows prepared transactions or waits for standbys.

| Budget | 4 | 8 | 12 | 24 | 32 | 100 |
|---|---|---|---|---|---|---|
| Look-ups | 1 | 1 | 1 | 1 | 1 | 1 |
| Flushes | 1 | 1 | 1 | 2 | 2 | 4 |
| The barrier | shares | shares | 1 | 1 | 1 | 1 |
| Roles and databases without a backend | 0 | 1 | 1 | 2 | 2 | 8 |
| Left for clients | 2 | 5 | 8 | 18 | 26 | 86 |

The cost is up to four of 24 places, for transactions that mostly wait. Those that use the server's cores [gain nothing from them](busy-backends.md).

| Question | Choice | Why not the other |
|---|---|---|
| Who gets a spare place? | A login with no statement under way. The last of several goes only to a database with none | "Any queue without a lease" let one locked table take it through its inserts |
| The barrier in a small budget | It shares the flushes' place, since both wait only for a commit | A place of its own would leave a budget of 4 no room for a pin beside another client |
| Blocked rows | Half of the budget, three quarters of that for one table, never a spare place. They wait without `backend-wait` while others hold such places | A refusal would be an error for another client's lock |
| The share falls below what clients hold | The reserves lie beside what they hold, and the sum falls as leases end | Counting the excess as one number never let it fall while logins queued for spare places; on paper. So a lease is marked if it took a kept place |
| Pins under `max-role-backends` | They leave a quarter, unless the limit is 1 | They could fill it, and shut the role's other clients out |
| Transactions that wait for a pin, each with a backend | After a second, and only while other statements wait, they keep half of what the pins leave | Waiting for `backend-wait` let them fill all of it. Refusing at once would fail pins that come free within milliseconds |

**Two mistakes,** both found by `TestMoreRolesThanBackends` on a busy machine. The barrier did not wait its turn in a small budget, so a look-up
opened a fifth backend of four. And with more logins than backends, some login always had no lease, so every freed place counted as the spare one and
went to such a login. Flushes kept only their reserve, which we take to be why inserts waited for 30 s in one run. A lent place is now expected back for a second.

Pins may still fill a `CONNECTION LIMIT` of the server's. Direct connections do that too.

Later, [each connected login was promised a place](bugs/blocked-roles-shut-out-another.md) on top of these.
