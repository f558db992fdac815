# A backend from a role's short time as superuser served its later logins

Found by a model looking for siblings of the demoted superuser.

**How it showed.** On 15, a role was made a superuser and then demoted. Logins after that could still become any role, for as long as the backends lived.

**Cause.** Backends that were opened meanwhile for clients from before were filed under those clients' defaults, which are the later logins' too.

**Fix.** They are closed when the node sees the demotion. The stamp counts such changes, so that a login after both is tried anew.

**Test.** `TestBackendOfABriefSuperuserServesNoLaterLogin` in test/access.
