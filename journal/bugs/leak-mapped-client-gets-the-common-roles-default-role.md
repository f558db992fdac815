# A mapped client got the common role's default role

Case: `leak-mapped-client-gets-the-common-roles-default-role`. Found by a model testing rights and shared backends.

**How it showed.** A client whose default was `role = app` ran as `owner`, the default role of `app`.

**Cause.** The comparison of defaults allowed for a default of becoming the common role by overwriting that role's own.

**Fix.** The exception holds only if the common role has no default role.

**Test.** The case.
