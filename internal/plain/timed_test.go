package plain

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestTimedKeysAreFound(t *testing.T) {
	const stamp = "); CREATE TRIGGER stamp BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION stamp("
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		r := newRig(t, pg, "CREATE DOMAIN moment AS timestamp(0); CREATE DOMAIN epoch AS bigint DEFAULT extract(epoch FROM now())",
			"CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.code := now(); RETURN NEW; END'",
			"CREATE FUNCTION label() RETURNS text RETURN now()::text")
		for columns, want := range map[string]bool{
			"k int, at timestamp(1), UNIQUE (k, at)": true,
			"at timestamptz PRIMARY KEY":             true,
			"at moment UNIQUE":                       true,
			"at epoch UNIQUE":                        true,
			"at bigint DEFAULT extract(epoch FROM current_timestamp) UNIQUE":                 true,
			"code text DEFAULT label() UNIQUE":                                               true,
			"during tstzrange, EXCLUDE USING gist (during WITH &&)":                          true,
			"at timestamp); CREATE UNIQUE INDEX ON t (date_trunc('second', at)":              true,
			"at timestamp, n int GENERATED ALWAYS AS (extract(epoch FROM at)) STORED UNIQUE": true,
			"code text UNIQUE" + stamp:                                                       true,
			"email text UNIQUE, code text" + stamp:                                           false,
			"id serial PRIMARY KEY, at timestamp(0) DEFAULT now()":                           false,
			"id serial, at timestamp(0), UNIQUE (id, at)":                                    false,
			"id bigserial, at timestamp(0), UNIQUE (id, at)":                                 false,
			"id int GENERATED ALWAYS AS IDENTITY, at timestamp(0), UNIQUE (id, at)":          false,
			"id uuid DEFAULT gen_random_uuid(), at timestamp(0), UNIQUE (id, at)":            false,
			"k int, day date DEFAULT now(), UNIQUE (k, day)":                                 false,
			"k int, at timestamp(0), UNIQUE (k) INCLUDE (at)":                                false,
		} {
			r.exec("DROP TABLE IF EXISTS t; CREATE TABLE t (" + columns + ")")
			if got, err := catalog.HasTimedKey(r.ask); got != want || err != nil {
				t.Errorf("%s: got %t, %v", columns, got, err)
			}
		}
	})
}
