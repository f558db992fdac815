"""A transaction defines a function, calls it, and is prepared, so that no proof sees the function. Its client keeps the setting that it has made."""

from rig import main, same

STEPS = (
    "BEGIN",
    "CREATE FUNCTION enter(who text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN set_config('app.' || who, 'x', false); END$$",
    "SELECT enter('prepared')",
    "PREPARE TRANSACTION 'passing'",
    "ROLLBACK PREPARED 'passing'",
    "SHOW app.prepared",
)


def case(site):
    server = site.postgres(max_prepared_transactions=1)
    same(*([client.query(sql).gist for sql in STEPS] for client in (server.wire(), site.proxy(server).wire())))


main(case)
