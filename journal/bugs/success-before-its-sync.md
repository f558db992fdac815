# A statement's tag reached the client before its Sync had committed

**Found by** a model testing real clients. Cases: `loss-extended-copy-is-confirmed-before-its-commit`,
`loss-lock-holders-insert-is-confirmed-before-its-commit`.

**How it showed.** tokio-postgres got `COPY 3`, a crash followed, and the rows were gone.

**Cause.** The proxy sends a Flush of its own behind a COPY's data, and behind an Execute whose Sync has not come yet. It passed on what that
fetched. The server keeps those replies until the commit, and some drivers rely on that.

**Fix.** Replies that end in a success wait for the client's Flush or the answer to its Sync, and are dropped if the backend is lost. It costs nothing.

**Test.** `TestSuccessWaitsForALateSync`, and the COPY in `TestNoSuccessLeavesBeforeItsCommitIsDurable`, in `test/sessions`.
