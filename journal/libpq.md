# Reading what libpq and the server read

## The problem

`upstream` is said to mean what it does to libpq, and `hba-file` what it does to the server. Eight known cases showed otherwise. A service file led to another
server than psql's, and a rule behind a continued comment let its role in.

pgconn read the string and its files, but hid the result. So the node read the URL a second time for its client certificate, and a third time for its settings,
and could not ask for a second host's password at all.

## Options

| Option | Outcome |
|---|---|
| Keep pgconn, and refuse files that it would misread | Not built. It needs a reader of each file anyway, and leaves passwords and certificates as they were |
| Link libpq | Not built. The program would need cgo |
| **One small package that follows libpq, with libpq as its oracle** | Built: `upstream/conninfo` |

Host rules got the server's treatment of continued lines, commas and quotes. Beyond the known case, `a"ll"` is the keyword to the server, and was a name here.
PostgreSQL 19 no longer takes a carriage return for white space, so one inside a line is refused.

## Checked

- psql of 15, 18 and 19 logs in to sockets of the test, with 500 drawn strings, service files, password files and environments each. Wherever it connects, the socket, role, database and password are the same.
- 4,000 drawn files of host rules for each version. Each is refused, or read as `pg_hba_file_rules` shows it.
- 98 other ways to save the five kinds of file: none was misread. Two errors did not name their cause, and now do: white space behind a password in `.pgpass`, and lines that end in carriage returns alone.

## Choices

- **A password is read again only after a refusal.** Reading it for each login, as libpq does, would break an operator who writes the file before changing the role.
- **What the node cannot honour is refused** if going on would be less safe, as with a revocation list. It used to be ignored, or sent to the server as a setting.
- **An RSA-PSS key stays open** (`tool-server-with-an-rsa-pss-key-is-refused`). Go's TLS lacks the signature schemes for one, and [so does a fork of it](bugs/server-with-an-rsa-pss-key.md). The node gets no backend, and `pgcarpool check` names the handshake.
