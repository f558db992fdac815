# A prepared statement needs its schema under a later role

Case: `wrong-prepared-statement-needs-its-schema-under-a-later-role`, which is open. Found by a model comparing a node with a direct connection.

**How it shows.** A statement is run under a role that may read its table but not use its schema. It gets 42501. Directly it runs, until DDL or `ANALYZE` drops its plan.

**Cause.** The node parses it again under the present role.

**Tried,** as messages to PostgreSQL 18: parsing it under the role of its own Parse, as is done for a time zone. That answers the case. But after `REVOKE USAGE` from the later role
it still returned the row, where a direct client gets 42501 from then on. The node cannot know all that would have dropped the server's plan, and a revoked right that stays is worse than an early error.
