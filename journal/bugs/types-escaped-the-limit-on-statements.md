# Parameter types escaped the limit on statements

**Found by:** a model testing logins, rights and limits (`crash-parameter-types-escape-the-limit-on-statements`).

**How it showed:** One client's short statements, each with 65,535 types, grew the node past 1 GB.

**Cause:** Only a statement's text counted towards `max-message-mb`.

**Fix:** Its types and result columns count too, and a large statement's memory is not reused for a small one.

**Test:** `TestTypesAndColumnsCountTowardsTheLimit` in internal/session.
