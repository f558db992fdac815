# A reload accepted fewer backends than a node's processes keep

**Found by:** a model testing the operator's tools (`wrong-reload-after-upgrades-accepts-fewer-backends-than-its-processes-keep`).

**How it showed:** After two upgrades, a reload to `max-backends = 6` succeeded, and the node went on using 12.

**Cause:** Each process keeps four. The reload added those up, but looked at the sum only if a client had a pin.

**Fix:** It is refused whenever several processes need more, and names the least value.

**Cost:** Such a reload must wait until old processes have ended.

**Test:** The case.
