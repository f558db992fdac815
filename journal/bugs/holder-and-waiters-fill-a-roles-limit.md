# A lock's holder and its waiters fill a role's limit

**Found by:** a model that read the late fixes (`hang-blocked-rows-and-their-locks-holder-fill-a-roles-limit`).

**How it showed:** Under `max-role-backends = 8`, blocked rows took seven places and their lock's holder the eighth. An insert into another table waited.

**Cause:** Waiters leave one place beside the pins, and open transactions are not counted.

**Open,** with no attempt yet.
