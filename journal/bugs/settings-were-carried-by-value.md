# Settings were carried by value

Cases: `wrong-custom-setting-misses-a-reload-after-reset`, `wrong-custom-setting-misses-a-reload-after-set-local`,
`wrong-invalid-setting-ends-session-at-next-query`, and the scripts of `sources.txt`.

**How it showed.** A client that had reset a custom setting kept its old value after a reload. After `SET ROLE r` and a rename, a client
acted as whichever role was then called `r`. After `REVOKE SET ON PARAMETER`, or the drop of its text search configuration, its session ended.

**Cause.** The node read a setting's text back and gave that to the next backend. The server keeps more than the text: where the value came
from, a role's OID, and the fact that the value passed its checks once.

**Fix.** Three kinds of value in place of one.

- A custom setting with no value of the client's own is `backend.Unset`, and the next backend gets a `RESET`. The server does not give the source of such
  a setting. So it counts as unset if its value is the default, and the client's statements have not assigned it since a reset or a rollback.
- A role is carried by its OID.
- A setting that another backend might refuse later pins its client, while pins are plenty.

**Tried.** Taking every value that equals the default for unset failed `TestCustomSettingFollowsAReloadUnlessItIsSet`: `SET x = 'old'` outranks a reload even when
`old` is the configured value. Repeating the client's own `SET` texts does not cover functions or savepoints, so the statements only decide what the value cannot.

**Not done.** The third kind does not wait for a pin. An application that sets `default_text_search_config` on each of a thousand connections works today, and would get 53300.
Without a pin the session still ends with the server's error if the setting becomes invalid. Nothing runs under another value.
