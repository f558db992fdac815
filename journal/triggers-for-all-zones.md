# Triggers for all zones

**Problem.** Rows that ran a function shared a flush only with their own zone and styles, since a backend has one plan of each function.
So a table with a trigger had a queue for each zone. Worse, a flush backend dropped its plans whenever it served another zone, and then planned and stamped all of its tables again.
In the mixed application that was 900 stamps a second in a steady state: the checks and versions took 15 to 20% of the primary.

| Option | Verdict |
|---|---|
| List what can hold a zone | Built, and [taken out](flushes-keep-their-plans.md). It missed a constant under `AT TIME ZONE` |
| Backends of their own for each zone | Judged on paper. It ends the drops, but multiplies the backends, and batches stay a quarter of their size |
| **Show that the plan has no constant that is a time or an interval** | Chosen |

We had thought that such a list needs the type of each constant. It needs only the places where a *first* time can come from, and there are three:

| Source | Allowed |
|---|---|
| A string in a body | One with no digit, no bracket and none of the seven special words, even once an array or range has dropped its quotes and backslashes. A second reader found that last way. No input function makes a time of that. The message of a `RAISE` is in no plan |
| A constant in a parsed definition, such as a default of a table that is written | NULL, or one of a listed type |
| An immutable call, which is folded | A built-in one that returns a listed type or that of an argument, or one of six names that need a time |

With no such constant, all that reads the zone runs under the statement's own. `NEW.at AT TIME ZONE 'IST'` is shared, and `timestamptz 'epoch' AT TIME ZONE 'IST'` is not.
The price: a body with `interval '1 day'`, or any other string with a digit, keeps to its zone as before.

[The mixed application](mixed-application.md) has the gain.

## What a test of 31 bodies found

Clients in three zones ran each through a node and directly. No plan leaked. A domain's check did, with or without a trigger: a backend folds it once, and dropping plans does not drop that.
So `age()` or `AT TIME ZONE` on constants gave all writers the first one's verdict. Such writes now pass through. [Indexes and partition keys did the same](bugs/index-kept-the-first-writers-zone.md).
