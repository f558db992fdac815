# A new form stored a domain's old default

Case: loss-new-form-stores-a-domains-old-default

Found by a model testing tenants and bad rows.

**How it showed.** A form that the node first met soon after ALTER DOMAIN .. SET DEFAULT stored and returned the old default, for a minute.

**Cause.** The facts came from the memo, and the digest that watches the domain was read after them. So old facts had a new digest, and each check passed.

**Fix.** Where there is a digest, the facts are read again behind it and must be equal.

**Test.** The case, and `TestMigrationsAmidStudiesParsesAndBinds`.
