package merging

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// wantFewStudies sends rows through the proxy one by one. They must merge after at most so many studies.
func (s *stage) wantFewStudies(limit, rows int, row func(i int) (*harness.Client, harness.Step)) {
	s.t.Helper()
	for i := range rows {
		client, step := row(i)
		harness.Must(s.t, client.Send(step))
		expect(s.t, client, "")
	}
	if merged := s.metrics().Inserts("merged"); s.studies() > limit || merged < rows*9/10 {
		s.t.Errorf("%d rows cost %d studies, and %d were merged", rows, s.studies(), merged)
	}
}

func TestPatternsOfNullAndDefaultAreOneForm(t *testing.T) {
	kinds := [][2]string{{"int DEFAULT 1", "5"}, {"text", "'a'"}, {"date", "'2020-01-02'::date"}, {"bool DEFAULT true", "false"}}
	var columns []string
	for i := range 20 {
		columns = append(columns, fmt.Sprint("c", i, " ", kinds[i%len(kinds)][0]))
	}
	eachStage(t, []string{"CREATE TABLE t (" + strings.Join(columns, ", ") + "); CREATE TABLE twin (LIKE t INCLUDING ALL)"}, func(t *testing.T, s *stage) {
		client, random := s.proxied().Dial(t), rand.New(rand.NewPCG(1, 1))
		s.wantFewStudies(12, 200, func(int) (*harness.Client, harness.Step) {
			values := make([]string, len(columns))
			for i := range values {
				values[i] = []string{"NULL", "DEFAULT", kinds[i%len(kinds)][1], kinds[i%len(kinds)][1]}[random.IntN(4)]
			}
			row := " VALUES (" + strings.Join(values, ", ") + ")"
			s.admin("INSERT INTO twin" + row)
			return client, harness.Query("INSERT INTO t" + row)
		})
		if differing := s.admin("TABLE t EXCEPT ALL TABLE twin"); len(differing) > 0 {
			t.Errorf("rows that direct inserts did not store: %v", differing)
		}
	})
}

func TestPathsThatLeadToOneTableShareAStudyAndABatch(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (id serial, v int)"}, func(t *testing.T, s *stage) {
		const sql = "INSERT INTO t (v) VALUES (1 + 1) RETURNING id"
		path := func(i int) string { return fmt.Sprintf("SET search_path = tenant_%d, public", i) }
		client := s.proxied().Dial(t)
		s.wantFewStudies(3, 30, func(i int) (*harness.Client, harness.Step) {
			client.MustQuery(t, path(i))
			return client, harness.Query(sql)
		})
		s.tables.save(t)
		var inserts []insert
		for i := range 6 {
			inserts = append(inserts, statement{sql: sql, session: []string{path(100 + i)}}.with())
		}
		merges.check(s, s.compare(inserts, true), true)
	}, fewBackends...)
}

func TestWithBeforeInsertIsCountedAndListed(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (v int)"}, func(t *testing.T, s *stage) {
		client := s.proxied().Dial(t)
		client.MustQuery(t, "WITH one AS (SELECT 1 AS v) INSERT INTO t TABLE one")
		client.MustQuery(t, "WITH added AS (INSERT INTO t VALUES (2) RETURNING v) TABLE added")
		client.MustQuery(t, "WITH one AS (SELECT 1) TABLE one")
		shapes := strings.Join(s.console().Rows(t, "SHOW SHAPES"), "\n")
		if passed := s.metrics().Inserts("passed"); passed != 2 || !strings.Contains(shapes, "begins with WITH") {
			t.Errorf("%d inserts were counted, and the console lists:\n%s", passed, shapes)
		}
	})
}

func TestThousandsOfPartitions(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, testThousandsOfPartitions)
}

func testThousandsOfPartitions(t *testing.T, pg *harness.Postgres) {
	db := pg.NewDatabase(t, "CREATE TABLE t (id bigserial, day int, hour int) PARTITION BY LIST (day)", `DO $$ BEGIN
		FOR d IN 1..50 LOOP
			EXECUTE format('CREATE TABLE d%s PARTITION OF t FOR VALUES IN (%1$s) PARTITION BY LIST (hour)', d);
			FOR h IN 1..100 LOOP
				EXECUTE format('CREATE TABLE d%sh%s PARTITION OF d%1$s FOR VALUES IN (%2$s)', d, h);
			END LOOP;
			COMMIT;
		END LOOP; END $$`)
	proxy := harness.StartProxy(t, db.URL())
	client, sent := db.Via(proxy.Addr).Dial(t), 0
	untilMerged := func(day int) {
		before := proxy.Metrics(t).Inserts("merged")
		harness.Eventually(t, "a row to be merged", func() bool {
			sent++
			client.MustQuery(t, fmt.Sprintf("INSERT INTO t (day, hour) VALUES (%d, %d)", day, 1+sent%100))
			return proxy.Metrics(t).Inserts("merged") > before
		})
	}
	untilMerged(7)
	const returning = "INSERT INTO t (day, hour) VALUES ($1, $2) RETURNING day, hour, tableoid"
	direct := db.Dial(t)
	harness.Eventually(t, "a compared row to be merged", func() bool {
		before := proxy.Metrics(t).Inserts("merged")
		// The last three fit no partition.
		harness.Compare(t, direct, client, harness.Extended(returning, 1, 1), harness.Extended(returning, 50, 100),
			harness.Extended(returning, 99, 1), harness.Extended(returning, 1, 101), harness.Extended(returning, 1, nil))
		return proxy.Metrics(t).Inserts("merged") > before
	})
	db.Exec(t, "CREATE TABLE d51 PARTITION OF t FOR VALUES IN (51)")
	untilMerged(51)
	db.Exec(t, `CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM now(); RETURN NEW; END';
		CREATE TRIGGER stamp BEFORE INSERT ON d50h100 FOR EACH ROW EXECUTE FUNCTION stamp()`)
	before := proxy.Metrics(t).Inserts("merged")
	client.MustQuery(t, "INSERT INTO t (day, hour) VALUES (51, 1)")
	if proxy.Metrics(t).Inserts("merged") != before {
		t.Error("a row was merged although a partition has a trigger")
	}
	if stored := db.Value(t, "SELECT (SELECT count(*) FROM d7) + (SELECT count(*) FROM d51)"); stored != fmt.Sprint(sent+1) {
		t.Errorf("%s rows are stored, want %d", stored, sent+1)
	}
}

// withExtension returns the newest server that has an extension.
func withExtension(t *testing.T, name string) *harness.Postgres {
	for _, install := range harness.Installs(t) {
		if pg := harness.Shared(t, install); pg.Admin().Value(t, "SELECT count(*) FROM pg_available_extensions WHERE name = '"+name+"'") == "1" {
			return pg
		}
	}
	t.Fatalf("no installed PostgreSQL has the extension %s", name)
	return nil
}

func TestPostGIS(t *testing.T) {
	t.Parallel()
	c, err := parseCase(`schema CREATE SCHEMA gis; CREATE EXTENSION postgis SCHEMA gis; TRUNCATE gis.spatial_ref_sys
flags --quiet-extensions postgis
table v gis.geometry(Point, 4326)
schema CREATE INDEX ON t USING gist (v)
params SRID=4326;POINT(1 2) ;; POINT(3 4) ;; 0101000020E6100000000000000000F03F0000000000000040 ;; NULL
params 0x0101000020E6100000000000000000F03F0000000000000040 ;; LINESTRING(0 0, 1 1) ;; SRID=3857;POINT(1 2)
literals 'SRID=4326;POINT(1 #)' ;; 'SRID=4326;POINT(1 #)'::gis.geometry
literals*2 gis.ST_SetSRID(gis.ST_MakePoint(1.5, #), 4326) ;; gis.ST_GeomFromText('POINT(1 #)', 4326)
want merges 22023`)
	harness.Must(t, err)
	c.play(t, withExtension(t, "postgis"), func(s *stage) { s.run(c) })
}
