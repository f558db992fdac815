# Mapped clients stopped on a full server

Case: `error-mapped-clients-stop-on-a-full-server-beside-their-idle-backends`. Found by a model testing role-map under faults.

**How it showed.** They got 57P03 beside their pool's idle backends.

**Cause.** Memberships were read only on a backend of the node's own.

**Fix.** Without one, a backend role reads them.

**Test.** The case.
