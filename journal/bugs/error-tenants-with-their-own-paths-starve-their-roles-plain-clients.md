# Tenants with their own paths starved their role's other clients

Case: `error-tenants-with-their-own-paths-starve-their-roles-plain-clients`. Found by a model testing tenants whose login settings differ.

**How it showed.** 8,000 clients had about one backend, and those that were left after 30 s got 53300. Tenants who came later waited for 4 s at most.

**Cause.** Each set of startup parameters has a queue, and the queue with the fewest leases went first. So one client counted for as much as thousands.
And a queue that had a backend could take no other set's only one.

**Fix.** Among one login's sets, a request that is a second older goes first, and may take another set's idle backend. That alone still refused 2,467, since the tenants' logins took the server's time.
So a younger request also evicts nothing while that backlog moves, for up to a third of `backend-wait`. Then none was refused, and the crowd took 20 s (one run each, on four busy cores).

**Cost.** Behind such a backlog a tenant without a backend waited for up to 10.4 s, where it had waited for 3.2.

**Test.** The case, which is timed, and `TestModelManyStartupsStarveNoCrowd`.
