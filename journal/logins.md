# Who decides a login

## The problem

The database should decide who gets in, with no user list in the proxy. But the database sees only the proxy, a client holds no
backend, and a login must not cost a round trip. So the proxy needs a secret with which it can open backends later, and an answer
that is both cached and fresh.

## Options

| Option | Why not, or why |
|---|---|
| Relay the SCRAM exchange to the server | Needs no right, but the proof is the client key masked with a value made from the stored key. Without the stored key the proxy learns nothing that opens a second backend. Channel binding breaks too |
| One privileged login and `SET ROLE` | A client can `RESET ROLE`, and `ALTER ROLE .. SET` does not apply |
| Look up the verifier, and copy the server's checks in SQL | Expiry, `NOLOGIN` and `CONNECT` can be copied, but not `pg_hba.conf`, and not the server's errors |
| **Look up the verifier, then log in with the recovered key** | Chosen. Every check is the server's own, and so is every error |
| **With no look-up, take the password and log in with it** | Chosen for managed services, over TLS or loopback only |

The first three were rejected on paper. `TestLoginsEndAsTheyWouldDirectly` compares 18 kinds of login with a direct connection,
under trust, with a look-up and without, on PostgreSQL 15 and 18.

The proxy first tries the login with no secret and hangs up at the challenge. That tells it which method the server wants for
this role and database, so there is no `auth_type` to set. It also shows when the server trusts the proxy. A successful login then
proves nothing about a password, so a remote client is checked against the look-up or refused. Peer and certificate
authentication look the same as trust on the wire, which is why a Unix socket or a client certificate turns loopback trust off.

## The cache

One rule serves trial logins, look-ups and the parameters that a session starts with: one load at a time for each key, a refresh in
the background from half the age, and an error only from a load that began after the caller asked. Caching refusals would
have been simpler, but "create the role, then connect" must work at once.

Trial logins live 5 s and verifiers 1 s. A busy login thus costs a node two connection attempts every 2.5 s. One second for both
would be 1,280 attempts a second from 16 nodes and 20 roles.

`ALTER ROLE .. SET` is read only at a backend's start. Each new backend reports a digest of its role's and database's settings,
and a change retires the login's older backends, including the one that saw it: it may have started just before the change that it
then read. The cost is that connected clients get the new defaults too. Keeping their old ones would mean replaying every old
default as a setting, which `RESET` would then undo.

## Rotation

A SCRAM key dies with its password, and directly a connected client would not notice. So the pool, not the client, holds the
secret, and takes the newest that the server has accepted for the role. Until someone logs in with the new password, the role
shares the backends that it has, and they are the last to be evicted.

## What went wrong

- Any failed dial counted as an outage. The server hangs up on a 65,534-byte password, so a stranger could turn `/readyz` red. A
  trial login can no longer start an outage.
- pgconn was assumed to put `sslcert` in the TLS configuration that it exposes. It keeps it private, so the certificate was never
  shown. Only the black-box test with `cert` authentication revealed it.
- Clients that hung on their first statement on a busy machine looked like a lost wake-up in the pool. Goroutine dumps showed their
  sessions idle: the test client had hijacked a pgconn connection without `SyncConn`, and a background reader ate the reply.
