# A signal was lost while the learnt backend closed

Case: `wrong-signal-is-lost-while-the-learnt-backend-closes`. Found by a model testing the fixes of process IDs.

**How it showed.** A client got no pin for its ID, and another terminated that at once. In 75 of 140 tries the client went on.

**Cause.** The call was left to the server for as long as that listed the process.

**Fix.** A session notes that it gives the backend up, before its client has the answer. For 5 s the ID then stands for that client, whatever the server lists.

**Cost.** A process that gets the same ID within those seconds cannot be signalled through the node. A caller on another process of an upgraded node still goes by the server's list.

**Test.** The case.
