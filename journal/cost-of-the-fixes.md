# What the fixes of 0.4.0's leaks and losses cost

The fixes turned lists of dangers into lists of what is known to be safe, and deleted the lending of backends to transactions. Each was kept whatever it cost. [performance.md](../docs/performance.md#what-the-fixes-cost) has the rates.

## Method

A fresh virtual machine with 32 AMD EPYC cores ran efbb7cd9 and the new build in turn, three times each, on PostgreSQL 18. No run was dropped, and every audit was clean.

```sh
bin/carpoolbench run --seed 1201 --warm-up 3s --duration 4s --no-ceiling
bin/carpoolbench run --form application --seed 1202 --warm-up 12s --duration 4s --no-ceiling
bin/carpoolbench pgbench select insert tpcb call --rounds 1 --warm-up 1 --seconds 2 --scale 10
```

## What it shows

- The main job and reads by key differ less between the builds than between runs. 98.8% of the main job's rows merged.
- By the medians, the application lost 12%, an insert in a transaction 10%, TPC-B 17%, and a call that passes through 24%. None was profiled.
- These loads have one set of startup parameters, so they do not show [the largest cost](lent-backends.md).

That was b0c6bd7a. Two earlier builds were compared in the same way. Each cell has the release's runs and then the build's, in thousands a second:

| Load | 01b76328 | 86241e6f, whose flushes also check their tables ahead of their rows |
|---|---|---|
| The main job | 172, 207, 226; 198, 207, 213 | 199, 208, 205; 213, 196, 209 |
| The application | 33, 50, 48; 41, 45, 47 | 48, 51, 46; 43, 42, 40 |
| Reads by key | 149, 163, 162; 147, 171, 166 | 169, 165, 143; 152, 149, 171 |
| An insert in a transaction | 12.9, 14.2, 13.3; 12.4, 12.8, 12.6 | 13.5, 14.4, 13.1; 12.0, 11.6, 12.1 |
| TPC-B | 4.5, 4.9, 4.9; 4.1, 4.3, 4.1 | 4.7, 4.8, 4.7; 4.2, 3.8, 4.1 |
| A call | 15.2, 16.6, 16.8; 12.3, 13.0, 13.6 | 16.5, 15.9, 16.8; 12.4, 12.4, 13.0 |

So that check may cost the application, whose flushes have many tables, some 5%. That is within the spread of these runs.
The convoys' further round trip came after both. It does not show over loopback, and will on a distant server.

Not measured: the further round trip under `role-map`, the plans that `ANALYZE` now ends, and the sweeps for custom settings on a huge catalog.

## Profiled, and what came back

**The call** lost the plans that it had shared, [as was meant](nothing-runs-twice.md). Each lease now drops all plans, so the check behind it is planned again too: 204 µs where it took 72, on four busy cores. None of that is waste.

**Transactions** cost the server as much as before, and the node more. Behind a queue for backends each write is judged for [a late time](one-judge-of-times.md), and the judge remembered its answers by the whole text.
So a text with literals was judged anew each time, which took 26% of the node in TPC-B and 15% for the insert.

| Option | Verdict |
|---|---|
| Look for dangerous words first, as 0.4.0 did | That list was the cause of the losses |
| Skip the judge where no clock is reached | Both loads store the time |
| **Judge the text with a stand-in for each whole number and each string that means nothing** | Chosen. Only "no risk" is shared, and any other literal stays. The judge now takes 4% in both |

A test puts each of some 40 literals in each place of every write in the proofs' test data, and compares the two judgements. It fails if the stand-ins forget that a number is 60 or more.
The builds took turns on the 32 cores, with the `pgbench` command above. The host was busy in the first pair.

| | Before | After |
|---|---|---|
| TPC-B, thousand a second | 3.4, 3.3, 3.8 | 3.9, 3.7, 4.7 |
| Its µs on the node | 954, 1,002, 876 | 733, 811, 639 |
| The insert, thousand a second | 10.9, 11.2, 11.8 | 11.1, 10.7, 13.0 |
| Its µs on the node | 327, 306, 298 | 290, 315, 253 |

The insert's gain is within the spread. The application was not profiled.

## After the work on stalls

The manual's table is now of 7d95cf93, with seeds 2201 to 2203 and `--form tallied` added. Every audit was clean. The host was busy in three of the six runs, so only the call's loss of a quarter and the counter's of 1 to 9% show in all pairs.
The counter's flushes roll back more often, 0.6 to 0.8% against 0.1 to 0.2%. We did not find out why. The table of b0c6bd7a had:

| Thousand a second | efbb7cd9 | b0c6bd7a |
|---|---|---|
| The main job | 183, 216, 217 | 210, 210, 208 |
| The application | 41, 49, 49 | 44, 42, 43 |
| Reads by key | 145, 145, 159 | 164, 140, 148 |
| An insert in a transaction | 12.6, 14.3, 13.6 | 12.2, 11.9, 13.7 |
| TPC-B | 4.8, 4.8, 4.9 | 4.0, 3.9, 4.3 |
| A call | 17.1, 17.3, 17.8 | 13.3, 12.8, 13.1 |
