# Defining each setting once

A setting appears as a flag, a variable, a key in a file, a row of `SHOW CONFIG`, a line of the manual, and in the choice of
what a reload may change. All six come from the tags on one field, in the package that uses it. kong reads the tags, and
`internal/config` walks kong's model for the rest. A test fails when the manual's table differs from the tags.

kong's own file loading was read and not used, for three reasons:

| kong's resolver | Cost | Instead |
|---|---|---|
| Ignores unknown keys | A misspelt `hba-file` would silently leave the default rules | Every key must name a flag; the nearest is suggested |
| Overrides the environment | A container could not override a file in its image | The file yields to a variable that is set |
| Passes typed values through | `drain-timeout = 30` would be a number, not a duration with a unit | Each value is spelt as a flag would be, and parsed as one |

TOML was chosen over an INI file like PgBouncer's, which has no specification for lists or quoting, and over YAML, in which
an unquoted `*` or `no` is not a string.

Refusing every unknown `PGCARPOOL_` variable was the first idea. Kubernetes sets `PGCARPOOL_PORT` and others for a service of
that name, so only a name within two letters of a setting is refused.

The sample file was saved in 25 other ordinary ways. 20 read the same, and the other 5 were refused with a line or a
setting named; none was misread. A TOML syntax error can quote the string around it, so for `upstream` only the position is
reported.

A reload parses the original arguments again and copies only the fields tagged `reload`. The two steps that read files come
first, so a failure leaves every setting as it was.
