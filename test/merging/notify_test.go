package merging

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// heard returns all that a listener has been sent so far, sorted and without its sender.
func heard(t *testing.T, listener *harness.Client) (payloads []string) {
	t.Helper()
	for _, reply := range listener.Query("NOTIFY c, 'end'") {
		if _, payload, ok := strings.Cut(reply, "Channel="); ok && !strings.HasSuffix(payload, `"end"`) {
			payloads = append(payloads, payload)
		}
	}
	return slices.Sorted(slices.Values(maskAll(payloads)))
}

// compareNotified is compare for rows that are sent together, and for what a listener hears of them.
func (s *stage) compareNotified(inserts []insert) (r *round, notified int) {
	s.t.Helper()
	listener := s.dial(s.direct, "")
	defer listener.Close()
	listener.MustQuery(s.t, "LISTEN c; LISTEN d")
	r = s.connect(s.proxied(), inserts)
	s.play(r, s.abreast)
	got := heard(s.t, listener)
	for _, in := range inserts {
		s.alone(in)
	}
	if want := heard(s.t, listener); !slices.Equal(got, want) {
		s.t.Errorf("%v: a listener heard %q, and directly %q", inserts[0], got, want)
	}
	s.tables.restore(s.t)
	s.check("together", r, false, func(i int) harness.Transcript { return s.alone(inserts[i]) })
	return r, len(got)
}

func TestEveryRowsNotificationIsHeard(t *testing.T) {
	const upsert = "ON CONFLICT (k) DO UPDATE SET v = 0"
	cases := []struct {
		how                expectation
		body, when, clause string
	}{
		{how: merges, body: "PERFORM pg_notify('c', NEW.k::text)"},
		{how: merges, body: "PERFORM pg_notify('c', TG_OP || ':' || NEW.k); PERFORM pg_notify('d', to_jsonb(NEW)::text)"},
		{how: merges, body: "PERFORM pg_notify('c', gen_random_uuid()::text)", when: "BEFORE"},
		{how: merges, body: `IF TG_OP = 'DELETE' THEN data = row_to_json(OLD); ELSE data = row_to_json(NEW); END IF;
			data = json_build_object('action', TG_OP, 'data', data); PERFORM pg_notify(lower('C'), data::text)`},
		{how: replays, body: "PERFORM pg_notify('c', NEW.k::text)", clause: upsert},

		{how: passes, body: "NOTIFY c"},
		{how: passes, body: "PERFORM pg_notify('c', '')"},
		{how: passes, body: "PERFORM pg_notify('c', NEW.v::text)"},
		{how: passes, body: "PERFORM pg_notify('c', NEW.maybe::text)"},
		{how: passes, body: "PERFORM pg_notify('c', OLD.k::text)"},
		{how: passes, body: "PERFORM pg_notify('c', NEW.k::varchar(1))"},
		{how: passes, body: "PERFORM pg_notify('c', NEW.k || ':' || NEW.maybe)"},
		{how: passes, body: "PERFORM pg_notify('c', jsonb_build_object('k', NEW.k, 'k', 0)::text)"},
		{how: passes, body: `PERFORM pg_notify('c', (to_jsonb(NEW) || '{"k": 0}')::text)`},
		{how: passes, body: "NEW.k := 0; PERFORM pg_notify('c', NEW.k::text)"},
		{how: passes, body: "IF NEW.v > 0 THEN data = row_to_json(NEW); END IF; PERFORM pg_notify('c', data::text)"},
		{how: passes, body: "data = row_to_json(NEW); FOR i IN 1..2 LOOP PERFORM pg_notify('c', data::text); data = '1'; END LOOP"},
		{how: passes, body: "PERFORM pg_notify('c', NEW.k::text); PERFORM pg_notify('c', '1' || NEW.k)"},
		{how: passes, body: "PERFORM pg_notify('c', NEW.k::text), pg_notify('c', '')"},
		{how: passes, body: "PERFORM pg_notify('c', NEW.k::text)", when: "BEFORE", clause: "ON CONFLICT DO NOTHING"},
	}
	var schema []string
	for i, c := range cases {
		if c.when == "" {
			c.when = "AFTER"
		}
		schema = append(schema, fmt.Sprintf(`CREATE TABLE t%d (k int PRIMARY KEY, v int DEFAULT 0, maybe int UNIQUE);
			CREATE FUNCTION f%[1]d() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE data json; BEGIN %s; RETURN NEW; END$$;
			CREATE TRIGGER f %s INSERT OR UPDATE ON t%[1]d FOR EACH ROW EXECUTE FUNCTION f%[1]d()`, i, c.body, c.when))
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		for i, c := range cases {
			st := statement{sql: fmt.Sprintf("INSERT INTO t%d (k) VALUES ($1) %s", i, c.clause)}
			s.compare([]insert{st.with(9)}, false)
			inserts := []insert{st.with(1), st.with(11), st.with(12)}
			if c.clause != "" {
				inserts = append(inserts, st.with(1))
			}
			if r, notified := s.compareNotified(inserts); !c.how.isMet(r, true) || notified < len(inserts) {
				t.Errorf("%s: want %q, got %d notifications and %s", c.body, c.how, notified, r.summary())
			}
		}
	}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
}

func TestCallsNotifyOnceForEachRow(t *testing.T) {
	const function = `CREATE FUNCTION %s(given int) RETURNS void LANGUAGE plpgsql AS $$DECLARE made int; BEGIN %s; END$$`
	bodies := map[expectation][]string{
		merges: {"INSERT INTO t VALUES (given) RETURNING k INTO made; PERFORM pg_notify('c', 'row ' || made)", "INSERT INTO a VALUES (given)"},
		passes: {"INSERT INTO t VALUES (given) RETURNING v INTO made; PERFORM pg_notify('c', made::text)", "INSERT INTO a VALUES (given); INSERT INTO b VALUES (given + 1)"},
	}
	eachStage(t, []string{announce, "CREATE TABLE t (k int PRIMARY KEY, v int)"}, func(t *testing.T, s *stage) {
		for how, list := range bodies {
			for i, body := range list {
				name := fmt.Sprint(how, "_", i)
				s.admin(fmt.Sprintf(function, name, body))
				st := statement{sql: "SELECT " + name + "($1)"}
				inserts := []insert{st.with(1), st.with(2), st.with(3)}
				s.compare(inserts, false)
				if r, notified := s.compareNotified(inserts); !how.isMet(r, true) || notified < len(inserts) {
					t.Errorf("%s: want %q, got %d notifications and %s", body, how, notified, r.summary())
				}
			}
		}
	}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
}

const announce = `CREATE TABLE a (k int PRIMARY KEY); CREATE TABLE b (k int PRIMARY KEY);
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_notify('c', NEW.k::text); RETURN NULL; END$$;
CREATE TRIGGER f AFTER INSERT ON a FOR EACH ROW EXECUTE FUNCTION f(); CREATE TRIGGER f AFTER INSERT ON b FOR EACH ROW EXECUTE FUNCTION f()`

func TestTwoTablesSendEqualNotifications(t *testing.T) {
	eachStage(t, []string{announce}, func(t *testing.T, s *stage) {
		a, b := statement{sql: "INSERT INTO a VALUES ($1)"}, statement{sql: "INSERT INTO b VALUES ($1)"}
		inserts := []insert{a.with(1), b.with(1), a.with(2), b.with(2)}
		s.compare(inserts, false)
		if r, notified := s.compareNotified(inserts); !merges.isMet(r, true) || notified != len(inserts) {
			t.Errorf("got %d notifications and %s", notified, r.summary())
		}
	}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
}

func TestListenerHearsItsOwnRowBeforeItsAnswer(t *testing.T) {
	eachStage(t, []string{announce}, func(t *testing.T, s *stage) {
		c, row := s.crowd(s.proxied(), 2), numbered("INSERT INTO a VALUES ($1)")
		c.warm(row)
		c.clients[1].MustQuery(t, "LISTEN c")
		var e exchange
		if s.proxy.Merges(t, func() { e = c.exchange(1, row) }) || !strings.Contains(e.replies.String(), fmt.Sprintf(`Payload="%d"`, e.n)) {
			t.Errorf("the row merged, or its notification is missing:\n%v", e.replies)
		}
	})
}
