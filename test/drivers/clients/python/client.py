"""Inserts rows through a Python driver. ../../doc.go describes the protocol."""

import asyncio
import json
import os
import re
import sys
import uuid
from functools import partial

INSERT = (
    "INSERT INTO history (workflow_id, seq, kind, payload, blob, tags)"
    " VALUES ({}, {}, {}, {}, {}, {}) RETURNING id"
)
INSERT = re.sub(r"\$\d", "{}", os.environ.get("STATEMENT", INSERT))
COPIES = int(os.environ.get("COPIES", "0"))


def dbapi(connect, wrap_json):
    """Keep one connection, and open another after it has closed."""
    conn = None

    def insert(row):
        nonlocal conn
        if conn is None or conn.closed:
            conn = connect()
        conn.autocommit = True
        values = row | {"payload": wrap_json(row["payload"])}
        with conn.cursor() as cursor:
            sql = INSERT.format(*(f"%({name})s" for name in row))
            if COPIES:
                cursor.executemany(sql, [values] * COPIES)
                cursor.execute("SELECT lastval()")
            else:
                cursor.execute(sql, values)
            return cursor.fetchone()[0]

    return insert


def use_psycopg2():
    import psycopg2.extras

    psycopg2.extras.register_uuid()
    return dbapi(partial(psycopg2.connect, ""), psycopg2.extras.Json)


def use_psycopg3():
    import psycopg
    from psycopg.types.json import Jsonb

    return dbapi(psycopg.connect, Jsonb)


def use_asyncpg():
    import asyncpg

    loop = asyncio.new_event_loop()
    pool = loop.run_until_complete(asyncpg.create_pool(min_size=1, loop=loop))
    sql = INSERT.format("$1", "$2", "$3", "$4", "$5", "$6")

    def insert(row):
        values = row | {"payload": json.dumps(row["payload"])}
        if COPIES:
            rows = pool.fetchmany(sql, [list(values.values())] * COPIES)
            return loop.run_until_complete(rows)[-1][0]
        return loop.run_until_complete(pool.fetchval(sql, *values.values()))

    return insert


def use_django(**options):
    import django
    from django.conf import settings
    from django.contrib.postgres.fields import ArrayField
    from django.db import close_old_connections, models
    from django.db.models.functions import Now

    database = {
        "ENGINE": "django.db.backends.postgresql",
        "NAME": os.environ["PGDATABASE"],
        "CONN_MAX_AGE": None,
        "OPTIONS": options,
    }
    settings.configure(DATABASES={"default": database})
    django.setup()

    class History(models.Model):
        workflow_id = models.UUIDField()
        seq = models.IntegerField()
        kind = models.CharField(max_length=80)
        payload = models.JSONField()
        blob = models.BinaryField()
        tags = ArrayField(models.TextField())
        created_at = models.DateTimeField(db_default=Now())

        class Meta:
            app_label = "client"
            db_table = "history"

    def insert(row):
        close_old_connections()  # Django does this between requests.
        return History.objects.create(**row).id

    return insert


def use_sqlalchemy(driver, **options):
    import sqlalchemy as sa
    from sqlalchemy import orm
    from sqlalchemy.dialects.postgresql import ARRAY, JSONB

    class History(orm.declarative_base()):
        __tablename__ = "history"
        id = sa.Column(sa.BigInteger, primary_key=True)
        workflow_id = sa.Column(sa.Uuid)
        seq = sa.Column(sa.Integer)
        kind = sa.Column(sa.String)
        payload = sa.Column(JSONB)
        blob = sa.Column(sa.LargeBinary)
        tags = sa.Column(ARRAY(sa.Text))
        created_at = sa.Column(sa.DateTime(True), server_default=sa.func.now())

    engine = sa.create_engine(f"postgresql+{driver}://", **options)

    def insert(row):
        with orm.Session(engine, expire_on_commit=False) as session:
            history = History(**row)
            session.add(history)
            session.commit()
            return history.id

    return insert


AUTOCOMMIT = {"isolation_level": "AUTOCOMMIT"}
SETUPS = {
    "psycopg2": use_psycopg2,
    "psycopg3": use_psycopg3,
    "asyncpg": use_asyncpg,
    "django": use_django,
    "django-binding": partial(use_django, server_side_binding=True),
    "sqlalchemy-psycopg2": partial(use_sqlalchemy, "psycopg2", **AUTOCOMMIT),
    "sqlalchemy-psycopg3": partial(use_sqlalchemy, "psycopg", **AUTOCOMMIT),
    "sqlalchemy-transaction": partial(use_sqlalchemy, "psycopg"),
}


def parse(line):
    workflow_id, seq, kind, payload, blob, tags = line.rstrip("\n").split("\t")
    return {
        "workflow_id": uuid.UUID(workflow_id),
        "seq": int(seq),
        "kind": kind or None,
        "payload": json.loads(payload),
        "blob": bytes.fromhex(blob),
        "tags": tags.split("|"),
    }


def describe(error):
    """Return the SQLSTATE and text of the driver's error, which an ORM wraps."""
    for cause in (error, error.__cause__):
        if code := getattr(cause, "sqlstate", None) or getattr(cause, "pgcode", None):
            return f"{code} {cause}"
    return f"- {error!r}"


def main():
    insert = SETUPS[sys.argv[1]]()
    for line in sys.stdin:
        try:
            reply = f"ok {insert(parse(line))}"
        except Exception as error:  # noqa: BLE001 - the test judges every error.
            reply = f"error {describe(error)}"
        print(reply.replace("\n", " "), flush=True)


if __name__ == "__main__":
    main()
