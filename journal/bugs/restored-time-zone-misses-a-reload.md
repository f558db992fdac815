# A client from before its role's time zone misses a reload

**Open.** Case: `wrong-client-from-before-a-roles-time-zone-misses-a-reload`. Found by a model testing settings.

**How it shows.** A client connects, `ALTER ROLE` sets `TimeZone`, and a reload changes the server's. Directly that client gets the server's new zone. Through a node it does so only while a backend from before the `ALTER` serves it. On a newer one it has the zone from its login, even if it had already followed the reload, and stores other times.

**Cause,** by reading. `Defaults.Restoring` undoes the role's new default by a startup parameter with the old value, and that outranks a reload.

**Tried.** No fix was tried, for lack of time.

**Left to try.** After a reload, read the server's value anew for each restored setting that had no default, and replace the backends. Or end such clients.

**Way round.** Reconnect after `ALTER ROLE .. SET`.
