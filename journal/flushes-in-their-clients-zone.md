# Flushes run in their clients' own time zone

**Problem.** Clients of all zones shared a flush, which ran in UTC and entered a row's zone where a list said that it could matter.
The list [missed twice](bugs/row-ran-in-another-zone.md), and each miss stored wrong values.

| Option | Judgement |
|---|---|
| A longer list | `age()` and JSON paths are `IMMUTABLE` and read the zone, so the catalog cannot give one |
| Enter each row's zone, always | It rules out `COPY`, and keeps what prepared statements and plans hold of another zone |
| Share only where no time occurs at all | Most tables that merge have a `created_at`. A JSON path has times that no type shows |
| The zone divides batches, as other settings do | Chosen. It deletes code, and needs no knowledge of the server's functions |

**Cost.** `carpoolbench run --no-ceiling --duration 6s` on 32 shared cores, with 4,000 clients and three nodes; medians and ranges of three runs, in thousands of rows a second.
The second build also has the other fixes between the two commits. Each median is within the first build's range.

| Load | `b415dac9` | `edc2dd79` | Rows in a batch |
|---|---|---|---|
| Four zones | 148 (127 to 168) | 133 (125 to 161) | From 244 to 167 |
| `--one-zone` | 154 (124 to 192) | 147 (143 to 164) | About 250 |
| `--one-zone --form audited` | 46 (45 to 58) | 48 (43 to 49) | About 220 |

With a zone for each of 100 clients nothing merges. A model testing the change measured about 1,000 rows a second where 0.3.0 had 14,300.
That was slower than passing through, 3,500 against 6,100 in another run, since each flush first gave its backend other settings.
Letting such shapes rest gave, in three pairs of runs on a busy machine,
3,400 to 4,400 rows a second, and 4,100 to 4,900 with merging turned off. That [let one lock stop all tables](bugs/many-zones-let-one-lock-stop-all-tables.md), and was taken out.

[A later design](one-flush-for-all-zones.md) has replaced this one.
