package merging

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// styles are those of clients that read and write the same times and intervals differently.
var styles = []string{
	"SET TimeZone = 'UTC'",
	"SET TimeZone = 'Asia/Kolkata'; SET IntervalStyle = iso_8601",
	"SET TimeZone = 'America/Los_Angeles'; SET DateStyle = 'ISO, DMY'; SET IntervalStyle = sql_standard",
}

// inStyles returns sql as so many clients of each style send it.
func inStyles(sql string, each int) (inserts []insert) {
	for _, style := range slices.Repeat(styles, each) {
		inserts = append(inserts, statement{sql: sql, session: strings.Split(style, "; ")}.with())
	}
	return inserts
}

func TestRowsOfAllStylesShareACommit(t *testing.T) {
	schema := []string{
		"CREATE TABLE t (id bigserial, at timestamptz, span interval, day date, made timestamptz DEFAULT now(), local timestamp DEFAULT now())",
		"CREATE TABLE checked (at timestamptz, shown text DEFAULT timestamptz '2020-01-02 03:04:05+00' CHECK (shown LIKE '2020-01-0%'))",
		"CREATE TABLE folded (at timestamptz, gap interval DEFAULT age('2020-03-31 20:00+00'::timestamptz, '2020-02-29 20:00+00'))",
		"CREATE TABLE parent (at timestamptz PRIMARY KEY); INSERT INTO parent SELECT generate_series('2020-01-01'::timestamptz, '2020-01-03', '30 min')",
		"CREATE TABLE child (at timestamp REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		for _, sql := range []string{
			"INSERT INTO t (at) VALUES ('2020-01-02 03:04:05+06') RETURNING id, made, local",
			"INSERT INTO t (at, span, day) VALUES ('2020-01-02 03:04:05', '-1 2:00', '01/02/2030') RETURNING at, span, day",
			"INSERT INTO t (at) VALUES ('2020-01-02 03:04:05'); INSERT INTO checked (at) VALUES ('01/02/2030')",
			"INSERT INTO checked (at) VALUES ('2020-01-02 03:04:05+06')",
			"INSERT INTO folded (at) VALUES ('2020-01-02 03:04:05+06')",
			"INSERT INTO child VALUES ('2020-01-02 03:00')",
		} {
			s.compare(inStyles(sql, 1), false)
			s.awaitStudies()
			for _, each := range []int{1, 8} {
				inserts := inStyles(sql, each)
				r := s.connect(s.proxied(), inserts)
				s.play(r, s.abreast)
				if s.check("abreast", r, true, func(i int) harness.Transcript { return s.alone(inserts[i]) }); r.biggest <= each || r.counted.Inserts("merged") != len(inserts) || r.counted.Sum("pgcarpool_studies_total") > 0 {
					t.Errorf("%s: %s", sql, r.summary())
				}
			}
		}
	})
}

// Over arrays such rows share a statement too, which enters each one's style as it comes to it. That needs all else in it to read none.
func TestRowsOfAllStylesShareAStatement(t *testing.T) {
	const columns = "at timestamptz, span interval, day date, during tstzrange, who text DEFAULT current_user, x "
	const year = "date_trunc('year', now())"
	shares := []string{
		"int GENERATED ALWAYS AS (1) STORED",
		"timestamptz DEFAULT " + year,
		"timestamp DEFAULT (" + year + " AT TIME ZONE 'utc')",
		"date DEFAULT (" + year + " - interval '1 hour')",
		"text DEFAULT to_char(" + year + ", 'TZ')",
		"timestamptz[] DEFAULT '{2020-01-02 03:04:05+00}'", // whose width is tested
	}
	holds := []string{
		"timestamp DEFAULT " + year + " + (timestamptz '2020-01-02 00:00+00' AT TIME ZONE 'IST' - timestamp '2020-01-02')",
		"timestamp DEFAULT " + year + " + age('2020-03-31 20:00+00'::timestamptz, '2020-02-29 20:00+00')",
		"timestamp DEFAULT (COALESCE(timestamptz '2020-01-02 00:00+00', now()) AT TIME ZONE 'IST')",
	}
	var schema []string
	for n, last := range slices.Concat(shares, holds) {
		schema = append(schema, fmt.Sprintf("CREATE TABLE t%d (%s%s)", n, columns, last))
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		entering := s.watchFlushes("u.intervals", fewBackends...)
		for n, last := range slices.Concat(shares, holds) {
			inserts := inStyles(fmt.Sprintf(`INSERT INTO t%d (at, span, day, during) VALUES ('2020-01-02 03:04:05', '-1 2:00', '01/02/2030', '[2020-01-02,)') RETURNING *`, n), 2)
			inserts = append(inserts, inStyles(fmt.Sprintf("INSERT INTO t%d (at, span, day, during) VALUES ('2020-01-02 03:04:05', NULL, NULL, NULL) RETURNING span, at", n), 1)...)
			s.compare(inserts, false)
			s.awaitStudies()
			before := entering.count.Load()
			s.compareAbreastUntil(inserts, last+" to share a commit", func(r *round) bool { return r.biggest == len(inserts) })
			if shared := entering.count.Load() > before; shared != (n < len(shares)) {
				t.Errorf("%s: that its rows have shared a statement is %t", last, shared)
			}
		}
	})
}

// Upserts go in the order of their keys, so the style changes at each row.
func TestUpsertsOfAllStylesShareAStatement(t *testing.T) {
	const schema = `CREATE TABLE t (k int PRIMARY KEY, at timestamptz, span interval, day date, local timestamp DEFAULT date_trunc('year', now()), first timestamptz);
		INSERT INTO t (k, first) SELECT k, '2001-02-03 04:05:06+00' FROM generate_series(0, 8, 2) k`
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		entering := s.watchFlushes("u.intervals", fewBackends...)
		var inserts []insert
		for k, style := range slices.Repeat(styles, 3) {
			sql := fmt.Sprintf(`INSERT INTO t (k, at, span) VALUES (%d, '2020-01-02 03:04:05', '-1 2:00')
				ON CONFLICT (k) DO UPDATE SET at = EXCLUDED.at, span = '-2 3:00', day = '01/02/2030', local = EXCLUDED.local RETURNING *`, k)
			inserts = append(inserts, statement{sql: sql, session: strings.Split(style, "; ")}.with())
		}
		s.compare(inserts, false)
		s.compareAbreastUntil(inserts, "the upserts to share a statement", func(r *round) bool { return r.biggest == len(inserts) && entering.count.Load() > 0 })
		s.compareAbreast(slices.Concat(inserts[:2], inserts[:2]))
	})
}

// A backend has one plan of a function for all styles. So rows share one only if the function reads their style as it runs.
func TestRowsOfAllStylesShareATriggerThatHoldsNone(t *testing.T) {
	shares := []string{
		"NEW.note := upper(TG_OP) || ' ' || NEW.at || NEW.span",
		"NEW.note := concat(date_trunc('day', NEW.at), NEW.at AT TIME ZONE 'IST', to_char(NEW.at, 'HH TZ'), NEW.at::date)",
		"IF NEW.at IS NULL THEN RAISE EXCEPTION 'needs 1 (at)'; END IF; INSERT INTO log (note) VALUES (NEW.at || ' ' || NEW.span)",
	}
	holds := []string{
		"NEW.note := concat(NEW.at < '2020-01-02 03:00')",
		"NEW.note := concat(timestamptz 'epoch' AT TIME ZONE 'IST')",
		`NEW.note := concat(lower('[ep"och",]'::tstzrange) AT TIME ZONE 'IST')`,
		"NEW.note := concat(to_timestamp(0) AT TIME ZONE 'IST')",
		"NEW.note := concat(date_trunc('day', make_timestamp(2020, 1, 2, 3, 4, 5) AT TIME ZONE 'IST'))",
		"DECLARE span interval := '-1 2:00'; BEGIN NEW.note := extract(day FROM span) || ' ' || extract(hour FROM span); END",
		"NEW.note := shown()",
		"INSERT INTO aged (note) VALUES ('')",
	}
	schema := []string{
		"CREATE TABLE log (note text, day date DEFAULT NULL)",
		"CREATE TABLE aged (note text, shifted timestamp DEFAULT (timestamptz '2020-01-02 00:00+00' AT TIME ZONE 'IST'))",
		"CREATE FUNCTION shown() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN concat(date '01/02/2030' - date '2030-01-01'); END$$",
	}
	for n, body := range slices.Concat(shares, holds) {
		schema = append(schema, fmt.Sprintf(`CREATE TABLE t%[1]d (at timestamptz, span interval, note text);
			CREATE FUNCTION f%[1]d() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %[2]s; RETURN NEW; END$$;
			CREATE TRIGGER f BEFORE INSERT ON t%[1]d FOR EACH ROW EXECUTE FUNCTION f%[1]d()`, n, body))
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		for n, body := range slices.Concat(shares, holds) {
			inserts := inStyles(fmt.Sprintf("INSERT INTO t%d (at, span) VALUES ('2020-01-02 03:04:05+00', '1 day') RETURNING note", n), 2)
			s.compare(inserts[:len(styles)], false)
			s.awaitStudies()
			s.compareAbreastUntil(inserts, body+" to merge", func(r *round) bool {
				merged, together := r.counted.Inserts("merged") == len(inserts), r.counted.Flushes("committed") < len(styles)
				if merged && together && n >= len(shares) {
					t.Errorf("%s: %s", body, r.summary())
				}
				return merged && (together || n >= len(shares))
			})
		}
	})
}

func TestTenantsOfOneTableNameShareACommit(t *testing.T) {
	const tenants = 6
	var schema []string
	for n := range tenants {
		schema = append(schema, fmt.Sprintf("CREATE SCHEMA s%[1]d; CREATE TABLE s%[1]d.t (id bigserial, v int CHECK (v > 0), tenant int DEFAULT %[1]d)", n))
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		ofTenants := func(sql string) (inserts []insert) {
			for n := range tenants {
				inserts = append(inserts, statement{sql: sql, session: []string{fmt.Sprintf("SET search_path = s%d, s0, public", n)}}.with())
			}
			return inserts
		}
		for _, sql := range []string{"INSERT INTO t (v) VALUES (1) RETURNING id, tenant", "INSERT INTO t (v) VALUES (1), (2) RETURNING tenant"} {
			s.compare(ofTenants(sql), false)
			s.compare(ofTenants(sql), false)
			s.awaitStudies()
			s.compareAbreastUntil(ofTenants(sql), "tenants to share a commit", func(r *round) bool { return r.biggest >= tenants })
		}
		s.compare(ofTenants("INSERT INTO t (v) VALUES (0) RETURNING id, tenant"), true)
		for _, ddl := range []string{"DROP TABLE s1.t", "ALTER SCHEMA s2 RENAME TO gone; ALTER SCHEMA s3 RENAME TO s2"} {
			s.admin(ddl)
			s.tables.save(t)
			s.compare(ofTenants("INSERT INTO t (v) VALUES (1) RETURNING id, tenant"), true)
		}
	}, fewBackends...)
}

func TestLocalTimesOfAllZonesAreCopiedTogether(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (at timestamptz)"}, func(t *testing.T, s *stage) {
		const clients, summer, twice = 60, "2025-07-01 12:00:00.5", "2025-11-02 01:30:00" // the last is in the hour that Los Angeles repeats
		c := &crowd{s: s}
		for _, zone := range zones {
			c.clients = append(c.clients, s.crowd(s.proxied().With("TimeZone", zone), clients/len(zones)).clients...)
		}
		for local, copies := range map[string]int{summer: clients, twice: clients - clients/len(zones)} {
			insert := func(int) harness.Step {
				return harness.Query("INSERT INTO t (at) VALUES ('" + local + "') RETURNING at")
			}
			var want []harness.Transcript
			for _, zone := range zones {
				want = append(want, s.direct.With("TimeZone", zone).Dial(t).Do(insert(0)))
			}
			c.warm(insert)
			harness.Eventually(t, "rows of all zones to be copied", func() bool {
				before := s.metrics()
				for _, e := range c.abreast(insert) {
					if own := want[e.client*len(zones)/clients]; !slices.Equal(e.replies, own) {
						t.Fatalf("got %v, want %v", e.replies, own)
					}
				}
				return int(s.metrics().Since(before).Sum("pgcarpool_flushed_rows_total", `encoding="copy"`)) == copies
			})
		}
		if instants := s.count("SELECT count(DISTINCT at) FROM t"); instants != 2*len(zones) {
			t.Errorf("two times of %d zones were stored as %d", len(zones), instants)
		}
	}, fewBackends...)
}
