# Following roles by their OIDs

Four cases came from remembering a role by its name: in `"$user"`, and in the role that a login starts in.

## `"$user"`

| Option | Verdict |
|---|---|
| Treat it as unknown once a backend has read of roles | With many tenants every backend reads of roles all the time, and each proof would follow all namesakes |
| Ask for the names ahead of each lease | A round trip for each transaction, and a rename can still come after it |
| **Have the check return the two names, and compare them with the schemas that the proofs have sought in** | Chosen. It costs two columns. A mismatch, or a change of role within the transaction, costs one query by OID |

The first transaction after a rename has run before the node knows. Its client becomes an owner, as after any code that no proof has seen. All later proofs have the new name.

## The role of a login

Putting the OID in the startup parameters would have let the ledger keep such backends apart. But a login with only a default role would then count as one with parameters, and lose the backends that stand in for an old password.
Swaps are rare, so the pool compares the OIDs when it leases, and closes a backend that does not fit. A client for whom no backend can start by the old name reads its role's new one, and has its backends log in with that.

A first version took a backend for new only if its dial began after the request. The two times are equal, so it dialled for ever. The seeded test found that.

## A default that a role gains

A backend cannot forget a custom name, and cannot log in without its role's defaults. So a client from before reads '' where directly it reads NULL.
Refusing every statement that reads the name would fail `nullif(current_setting(..), '')`, the usual spelling, whose answer is right. We first refused only those that may store something, and a read got '' in silence.
Now the proof knows that spelling and its twin with `coalesce`, in texts and in stored trees, and every other read is refused. So is one by a computed name whose beginning fits. Unproved code is [refused only in a write](bugs/error-unrelated-new-default-gets-unproved-reads-refused.md).

## A revoked membership after `SET ROLE`

Case: `error-client-that-has-set-a-role-fails-once-its-membership-is-revoked`, which stays open. The server tests the membership at each `SET ROLE`, so only a backend that already has the role could serve that client.
To keep one for each such client is session pooling for every pool that sets a role. Pinning once the revocation is seen comes too late, as its backend has by then served others. Today's answer is a clear error that takes away a right which was withdrawn.
