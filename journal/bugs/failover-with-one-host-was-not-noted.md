# A failover that a node with one host followed was not noted

Case: `loss-failover-by-a-restart-with-one-host-is-not-noted`. Found by a model testing restarts.

**How it showed.** The node was later started with both hosts while only the old primary answered, and confirmed a row there.

**Cause.** A node that started on a lone new host was taken for a drill's, and wrote nothing. An entry also counted only if its address was listed, which a moving address is not.

**Fix.** [Every primary is noted](../primary-on-disk.md#its-second-form), and a later timeline counts under any address.

**Cost.** A node reads the lists every 2 s. A promoted copy's entry can make a node that starts beside a silent host wait for a `PAUSE`.

**Test.** The case, in test/known/fixed, which has three ways. `hang-drills-own-node-makes-a-restarted-node-refuse-its-primary` still passes.
