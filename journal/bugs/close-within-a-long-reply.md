# lib/pq stored a row twice behind the shipped HAProxy files

**Found by:** reading the firewall rule, and then shown by a model testing drivers.

**How it showed:** a node was killed within a reply of 500 KB, on a link of 100 Mbit/s. Within one to seven kills, lib/pq read half a row and an orderly
close, and sent its insert again.

**Cause:** the rule dropped only a FIN of at most 100 bytes, so that a refusal which travelled with the close still arrived. But the kernel puts the FIN
on the last packet that is queued, which may be half a reply.

**Fix:** the rule drops every FIN. So that no last message travels with one, a node waits up to a second after it for the client to close or speak.
The case then gave no double in 60 kills.

**Cost:** a client that waits for the close after a FATAL error, as libpq does, gets it a second later. Users must load the new rule.

**Test:** `TestDeathWithinALongReplyIsAReset`. `TestRefusalsAndCancelsStillArrive` is unchanged.
