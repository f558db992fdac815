# A lowered `max-clients` locked out the console

Case: `hang-lowered-max-clients-locks-out-console-and-cancels`. Found by a model testing the operator's tools.

**How it showed.** After a reload to far fewer clients than were connected, console logins got 53300 and cancel requests were dropped.

**Cause.** The spare sockets were counted from the new limit, although the clients above it stay.

**Fix.** They are counted from the connected clients, if those are more.

**Cost.** None, since the node already had those sockets.

**Test.** `TestLoweredLimitLeavesRoomForAConsole` in internal/front/listener, which failed without the fix.
