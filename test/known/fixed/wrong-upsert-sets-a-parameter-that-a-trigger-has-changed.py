"""A trigger hashes a token before each insert or update. An upsert says SET token = $2, and not EXCLUDED.token, so that the hash is
taken once. Through a node it is taken twice: the client gets success, and the stored value no longer matches its token.

Who meets it: plain use. It takes a BEFORE INSERT trigger that changes a column, and one parameter for that column in both VALUES and
SET. One client is enough. 26056ac is right, since it passes tables with triggers through.
Control: SET has a parameter of its own, with the same value.
"""

from rig import CONTROL, main, same

UPSERT = f"INSERT INTO api_key (owner, token) VALUES ($1, $2) ON CONFLICT (owner) DO UPDATE SET token = ${3 if CONTROL else 2}"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE api_key (owner int PRIMARY KEY, token text NOT NULL)",
        "CREATE FUNCTION hash_token() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.token := md5(NEW.token); RETURN NEW; END'",
        "CREATE TRIGGER hash_token BEFORE INSERT OR UPDATE ON api_key FOR EACH ROW EXECUTE FUNCTION hash_token()",
    )

    def rotate(endpoint):
        client = endpoint.wire()
        replies = [client.execute(UPSERT, 1, *[token] * (2 if CONTROL else 1)).gist for token in ("first", "second")]
        return replies, server.sql("DELETE FROM api_key RETURNING token, token = md5('second')")

    same(rotate(server), rotate(site.proxy(server)), "replies, stored hash and whether it fits the token")


main(case)
