# Plans piled up for clients that came and went

With [ended sessions](ended-sessions-stayed.md) gone, the [soak](../soak.md) passed, but its heap still rose by 0.2 MB a round. The first guess was that each round brings a new form, whose plan is rightly kept.
A run with only two forms refuted that: it rose from 19.6 to 20.7 MB in nine rounds. A profile that sampled every 2 KB showed about 48 KB left from every study.

A plan belongs to a scope, which has a pointer to its login's defaults. The pool forgets those when the login's last client has left, so clients that return get a new scope, and nobody can reach the old plans.
The cache dropped nothing before it had `max-insert-forms`. By that size, a job with five statements that runs each minute would have taken some 480 MB within two days.

| Option | Verdict |
|---|---|
| Compare defaults by value, so that returning clients find their plans | Also saves the studies. But defaults have state that changes, and their identity keeps logins from before and after a change apart. Not tried |
| Have the pool tell the engine when it forgets a login | Misses tables that are dropped, and statements that a new release no longer sends |
| **Forget plans that have been unused for five minutes** | Covers all three. A form that rare pays for one study. The sweep runs only when a plan is made, so a quiet node keeps what it has |

With that time cut to 20 s, the run with two forms stayed at 19.6 to 19.7 MB from its third round to its ninth. The full soak then ended at 21.9 MB in place of 23.5.
