# One node's idle backends filled a role's limit for all nodes

Case: `wrong-idle-backends-of-one-node-fill-a-roles-limit-for-another`. Found by a model fixing upgrades.

**How it showed.** After a burst at one node, the role's logins at another got 53300 until `backend-idle` had passed.

**Cause.** Spare backends were kept whatever limit they counted against.

**Fix.** Beside other nodes, a login with a `CONNECTION LIMIT` keeps them for 3 s. A node that keeps them all busy still fills the limit, as so many direct clients would.

**Cost.** Such a login opens backends again after a lull.

**Test.** The case, in test/known/fixed.

**The fix went too far at first.** It applied under any limit, and so took backends that an old password could not replace: `hang-connection-limit-takes-the-backends-of-an-old-password`, found by a model testing restarts. A node now keeps its equal share.
