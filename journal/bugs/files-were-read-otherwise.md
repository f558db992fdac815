# Files were read otherwise than by libpq and the server

Cases: `wrong-host-rule-behind-a-continued-comment-is-in-force`, `wrong-service-file-leads-to-another-server`, `tool-pgpass-..`, `tool-client-certificate-..`,
`hang-pgpass-line-..`, `hang-new-password-file-..`, `hang-cancel-is-lost-after-a-certificate-..` and `limit-certificate-..`. Found by models that compared the two.

**Cause.** Each reader was written from the format's usual look, or borrowed, and no test compared it with the original.

**Fix.** [Readers that follow the originals](../libpq.md), which are now their oracles. A cancel also goes without TLS where a new backend would.

**Tests.** `TestLoginIsThatOfLibpq` and `TestRulesAreReadAsByTheServer`, and the cases.
