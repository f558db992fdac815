# A renamed tenant left its settings to the next client

Case: `leak-renamed-tenant-leaves-its-settings-to-the-next-client`. Found by a model testing rights and shared backends.

**How it showed.** After a tenant's role and schema were renamed, each client read the setting that the last one's call had made.

**Cause.** The proof stood `"$user"` for the name that the session remembered. With over eight namesakes it sought the function only there, found none, and took the call for plain.

**Fix.** The check returns `CURRENT_USER` and `SESSION_USER`. If a proof has not sought in those schemas, the node reads its roles' names by OID, for all clients of the database, and that client keeps its backend. See [roles by OID](../roles-by-oid.md).

**Test.** The case, and `TestClientsKeepTheirRolesThroughDrawnRenames`.
