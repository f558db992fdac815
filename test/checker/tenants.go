package main

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
)

// dateStyles say how a session reads and prints 01/02/2030.
var dateStyles = []struct {
	name, printed string
	month         int // after January
}{
	{"ISO,MDY", "2030-01-02", 0}, {"ISO,DMY", "2030-02-01", 1}, {"German", "01.02.2030", 1}, {"SQL,MDY", "01/02/2030", 0},
}

// localTime is how a session prints the midnight that it has read from 01/02/2030.
func (s settings) localTime() string {
	zone := fmt.Sprintf("-%02d", s.Zone)
	if s.Style > 1 {
		zone = " " + either(s.Zone == 0, "GMT", zone)
	} else if s.Zone == 0 {
		zone = "+00"
	}
	return dateStyles[s.Style].printed + " 00:00:00" + zone
}

// recentMemos has the tokens of rows that were sent a moment ago, through any node.
var recentMemos [256]atomic.Int64

func tenantDefinitions() string {
	sql := functions(0)["peek"] + functions(0)["glance"] + tenantSchema
	sql += fmt.Sprintf("ALTER ROLE alice CONNECTION LIMIT %d; ALTER ROLE bob CONNECTION LIMIT %[1]d;", *roleLimit)
	if *lend {
		sql += `DROP FUNCTION run_script;
			CREATE OR REPLACE FUNCTION keep_apart() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM txid_current(); RETURN NEW; END';`
	}
	if *limits > 0 {
		sql += fmt.Sprintf(`DO $$DECLARE s record; BEGIN FOR s IN SELECT name, role FROM pg_settings, unnest('{alice,bob}'::text[]) AS role
			WHERE name ~ '^(statement|lock|transaction|idle_session|idle_in_transaction_session)_timeout$'
			LOOP EXECUTE format('ALTER ROLE %%I SET %%I = %%s', s.role, s.name, %d * CASE s.name WHEN 'idle_session_timeout' THEN 5 ELSE 1 END); END LOOP; END$$;`, limits.Milliseconds())
	}
	if *ordinary {
		sql += `CREATE ROLE pgcarpool LOGIN PASSWORD 'secret'; CREATE SCHEMA pgcarpool; GRANT USAGE ON SCHEMA pgcarpool TO pgcarpool;
			CREATE FUNCTION pgcarpool.stored_password(name) RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
			AS $$SELECT coalesce(rolpassword, 'none') FROM pg_authid WHERE rolname = $1 AND NOT rolsuper$$;`
	}
	if *touch {
		sql += "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.touched := now(); RETURN NEW; END';"
		var triggers []string
		for _, table := range []string{"task", "tally", "fresh", "counter", "claim"} {
			triggers = append(triggers, fmt.Sprintf("ALTER TABLE %s ADD touched timestamptz; CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON %[1]s FOR EACH ROW EXECUTE FUNCTION touch();", table))
		}
		sql += strings.Join(triggers, "")
	}
	return sql
}

// A look is one read that may merge. Each of its rows begins with the request's token, the role, the tenant and a local time.
type look struct {
	Form     string // task, peek, glance, range, wide, memo, place or bad
	Key      int
	Settings settings
}

const lookWidth = 4 // columns ahead of a look's own

// look sends one read, or several under one Sync.
func (c *client) look() {
	a, st := c.begin("look"), &step{Token: int(tokens.Add(1))}
	var statements []statement
	for range pick(c.random, 1, 1, 1, 1, 1, 1, 2, 2+c.skewed(9)) {
		l := &look{pick(c.random, "task", "task", "peek", "glance", "range", "memo", "memo", "place"), c.recentKey(), c.current}
		if n := c.random.IntN(2000); n < 2 && st.Want == "" {
			l.Form, st.Want = "bad", "22012"
		} else if n < 3 {
			l.Form = "wide"
		}
		rest := map[string]string{
			"task":   "code, n, right(trail, 10), 0 FROM task WHERE code = $3",
			"peek":   "k, p.* FROM (SELECT $3::int) AS s (k), peek(k) AS p",
			"glance": "code, n, tail, version FROM glance WHERE code = $3",
			"range":  "code, n, right(trail, 10), 0 FROM task WHERE code >= $3 ORDER BY code LIMIT 5",
			"wide":   "code, n, right(trail, 10), 0 FROM task WHERE code >= $3 ORDER BY code LIMIT 230",
			"memo":   "id, token, tenant FROM memo WHERE code = $3",
			"place":  "name FROM place WHERE code <= $3",
			"bad":    "code, n, right(trail, 10), 1 / (code - code) FROM task WHERE code = $3",
		}[l.Form]
		if l.Form == "memo" {
			if l.Key = int(recentMemos[c.random.IntN(len(recentMemos))].Load()); c.drawn != nil && c.drawn.Table == "memo" && c.random.IntN(4) == 0 {
				l.Key = c.drawn.Token
			}
		}
		a.Looks = append(a.Looks, l)
		statements = append(statements, statement{"SELECT /* look */ $1::text, current_user, current_setting('app.tenant'), $2::timestamptz, " + rest,
			[]string{token(st.Token), "01/02/2030 00:00", strconv.Itoa(l.Key)}})
	}
	c.read(c.add(a, st, statements...))
}

// lookOnStandby notes whether the standby shows a row that has just been acknowledged.
func (c *client) lookOnStandby(a *action) {
	w := a.Writes[len(a.Writes)-1]
	if hot(w.Table) || w.Dropped {
		return
	}
	if c.standby == nil {
		if c.standby, _ = dial(serverURL(site.standbys()[0]), "unnamed"); c.standby == nil {
			return
		}
	}
	question := statement{"SELECT count(*), pg_is_in_recovery() FROM " + qualified(w.Table) + " WHERE token = $1", []string{token(w.Token)}}
	if st := c.standby.queue(&step{}, question); c.standby.read(st) && st.Results[0].Values[1] == "t" {
		a.OnStandby = st
	} else {
		c.standby.conn.Close()
		c.standby = nil
	}
}

// recentKey returns a task that clients are updating.
func (c *client) recentKey() int {
	return min(tasks-230, (int(shared[c.upstream].task.Load())/400**width+c.skewed(*width))%tasks)
}
