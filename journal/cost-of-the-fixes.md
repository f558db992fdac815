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

- The main job, the application and reads by key differ less between the builds than between runs. 98.8% of the main job's rows merged.
- Explicit transactions lost about a tenth, and a call that passes through a fifth. Neither was profiled.
- These loads have one set of startup parameters, so they do not show [the largest cost](lent-backends.md).

Not measured: the further round trip under `role-map`, the plans that `ANALYZE` now ends, and the sweeps for custom settings on a huge catalog.
