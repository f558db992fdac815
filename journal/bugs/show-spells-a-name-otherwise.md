# SHOW spells a custom name otherwise

Case: `wrong-show-spells-a-custom-name-otherwise`, which is open. Found by a model comparing a node with a direct connection.

**How it shows.** The column of `SHOW app.secret` is named as the backend first had that setting spelt. Its value is right.

**Cause.** The node keeps names in lower case, and a backend keeps its first spelling for good.

**Weighed, and not built.** Putting the client's first spelling into the description. On a direct connection to 18, a name that the server's configuration has keeps that spelling instead, and the server does not list such names. So that would be wrong where it is right today.
Asking the node's own backend whether it has the name would settle that. But a function's `SHOW .. INTO` gets the backend's spelling too, as a run on 18 showed, and no description reaches that.

**Left to try.** Backends that log in with the client's spelling. Each client with a name such as `app.userId` would then cost a closed backend, and a pool of its own kind, for a column's heading. It was not built.
