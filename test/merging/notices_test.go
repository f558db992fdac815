package merging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestExtensionsNoticesReachTheirClients(t *testing.T) {
	eachNamed(t, map[string]string{
		"a type's input": `table v geography
params POINT(200 100) ;; POINT(1 2)
literals 'POINT(200 100)' ;; 'POINT(1 2)'
want passes`,
		"a function in a check": `table v text CHECK (ST_IsValid(v) IS NOT NULL)
params POLYGON((0 0, 1 1, 1 0, 0 1, 0 0)) ;; POINT(1 2)
want passes`,
		"a function in the statement": `table v int
send INSERT INTO t (v) VALUES (ST_SRID(ST_SetSRID(ST_MakePoint(1, 2), $1)))
rows -1 ;; 0
want passes`,
		"none, in a table beside PostGIS": `table k text UNIQUE, v text
send INSERT INTO t (k, v) VALUES ($1, $2) ON CONFLICT (k) DO UPDATE SET v = t.v || excluded.v WHERE t.v <> excluded.v OR t.v = ''
rows a# | b ;; a# | c ;; a# | d
want merges`,
	}, func(t *testing.T, text string) {
		t.Parallel()
		c, err := parseCase("schema CREATE EXTENSION postgis; TRUNCATE spatial_ref_sys\n" + text)
		harness.Must(t, err)
		c.play(t, withExtension(t, "postgis"), func(s *stage) { s.run(c) })
	})
}
