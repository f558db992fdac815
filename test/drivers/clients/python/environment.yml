channels: [conda-forge]
dependencies:
  - asyncpg=0.31.0
  - django=6.0.3
  - psycopg=3.2.3
  - psycopg2=2.9.9
  - ruff=0.16.9
  - sqlalchemy=2.1.4
