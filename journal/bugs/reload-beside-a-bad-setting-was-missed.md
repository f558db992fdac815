# A reload of pg_hba.conf was missed beside a bad setting

Cases: `leak-pg-hba-reload-is-missed-beside-a-bad-setting`, `leak-unprivileged-node-misses-a-pg-hba-reload-beside-a-bad-setting`. Found by a model testing logins.

**How it showed.** A role that the server now rejected got in for up to `login-cache`.

**Cause.** With an error in postgresql.conf, a reload applies pg_hba.conf but leaves `pg_conf_load_time()` as it was.

**First fix, now removed.** Each stamp asked `pg_show_all_file_settings()` for such an error. Only a superuser may, and no login was remembered while the file had one.

**Fix.** Every backend tries the reload before its next statement, and reports the error at the level `DEBUG2`, which any role may ask for. The node's own backends do, and each such report outdates all trial logins.
A backend that opened after the reload reports nothing. So a stamp from one that is younger than the stamp before outdates them too. That doubled the trials of a cold storm of logins, so a stamp waits up to a second for an older backend that is busy.

**Cost.** One more trial for each login after such a change of backend, and two short notices with each of the node's own queries.

**Test.** The cases.
