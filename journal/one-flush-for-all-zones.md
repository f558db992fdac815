# One flush for all zones, styles and paths

**Problem.** [Each zone had its own studies, queues and backends](flushes-in-their-clients-zone.md), and so had each style and each tenant's path.
On a node with few backends each flush first gave its backend other settings.
