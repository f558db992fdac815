apiVersion: v2
name: pgcarpool
description: A PostgreSQL proxy that merges many clients' single-row writes
version: 0.4.0
