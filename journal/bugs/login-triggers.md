# Login triggers did not see clients

Cases: `leak-login-trigger-does-not-see-clients`, `loss-login-triggers-settings-are-lost-for-second-client`. Found by a model testing logins, rights and limits, and in an earlier test of 0.1.0.

**How it showed.** A trigger that audits logins and refuses some was bypassed. One that sets the schema and the role did so for whoever
used a backend first, so another client's row went to the wrong table as the wrong role.

**Cause.** The trigger fired for backends, and what it left was taken to be nobody's.

**Fix.** Where `pg_database` shows a login trigger, each client's login opens a backend with exactly its startup parameters. What is left there is
saved or pinned as after a statement that nothing is known of. Every other backend of PostgreSQL 17 or newer runs `DISCARD ALL` first.

**Cost.** In such a database each login is a real one, and waits for a backend as a statement does. Elsewhere each new backend takes one more round trip.

**Test.** `TestLoginTriggerSeesEachClientAndSetsUpOnlyThatOne` in test/access.

**Not covered.** The trigger also fires for the node's shared backends, which have no `application_name`, and must admit them. It sees the node's address,
and its notices do not reach the client. Pinning every client to its first backend would be exact, but allows only a few clients and merges nothing.
