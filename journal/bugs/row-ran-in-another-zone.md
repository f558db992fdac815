# A merged row ran in another time zone

Cases: `wrong-age-in-a-generated-column-is-computed-in-utc`, `wrong-row-is-stored-in-another-clients-time-zone`, `wrong-conflict-target-reads-a-time-in-another-clients-zone`. Found by a model reading the code against PostgreSQL's source, and by others testing merged inserts.

**How it shows.** `age()` in a generated column was computed in UTC. A row from Berlin was stored in Tokyo's zone. A literal in a conflict target kept the zone of its first client.

**Cause.** Flushes ran in UTC, and entered a row's zone only where a list said that it might matter. The server's `IMMUTABLE` does not mean that it cannot, and each change of zone inside a flush was a further chance for a mistake.

**Considered.** A better list. It had missed twice.

**Fix.** `TimeZone` is a setting like any other: it divides forms and queues, and the backend has it for the whole flush. The list and the changes of zone are gone. What stays is the refusal of a
user's function whose local time the server would cache for an index or a domain, since no reset drops that.

The other settings that a flush leaves out were read for the same guess. Custom settings and the two drivers' habits go by whitelists of built-in functions. `search_path` had used the zone's list to find a
`regclass` that becomes text, and so missed `concat('a.x'::regclass)`. Any such value now counts, unless it is for `nextval`.

**Cost.** Clients in different zones share no commit, and each zone's forms are studied. See [the figures](../flushes-in-their-clients-zone.md).

**Test.** The cases; `TestClientsInMoreZonesThanFormsAreKept`; `namesakes.txt` in `TestCases`.
