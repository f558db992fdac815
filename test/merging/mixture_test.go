package merging

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A mixture is rows for two made-up tables, in several forms, result formats and time zones,
// with times in their defaults, values and updates, and with values of their own in SET and WHERE.

var (
	timeColumns = []string{
		"timestamptz DEFAULT now()", "timestamptz DEFAULT CURRENT_TIMESTAMP", "timestamp DEFAULT now()", "timestamp DEFAULT LOCALTIMESTAMP",
		"timestamptz(3) DEFAULT now()", "timestamp DEFAULT (now() AT TIME ZONE 'UTC')", "timestamptz DEFAULT now() + interval '1 day'", "timestamptz",
	}
	timeValues = []string{"now()", "CURRENT_TIMESTAMP", "DEFAULT", "transaction_timestamp()", "localtimestamp", "now() - interval '1 hour'", "NULL"}
	// The referee masks times, so these show to the quarter of an hour how they lie to the row's own time and to the client's zone.
	timeResults = []string{
		"made", "made, seen", "made = now()", "round(extract(epoch FROM seen::timestamptz - now()) / 900)", "now()", "made = seen",
	}
	zones = []string{"UTC", "Asia/Kolkata", "America/Los_Angeles"}
)

const timeTest = " WHERE x.made < now()"

// tableMaker makes up one table of a mixture, and statements for it.
type tableMaker struct {
	*generator
	table   string
	rounded bool // the column seen keeps only milliseconds
}

var firstTableNames = regexp.MustCompile(`\bt(\b|_)`)

// rename turns SQL about the table t into SQL about the tableMaker's, and leaves strings alone.
func (m tableMaker) rename(sql string) string {
	pieces := strings.Split(sql, "'")
	for i := 0; i < len(pieces); i += 2 {
		pieces[i] = firstTableNames.ReplaceAllString(pieces[i], m.table+"$1")
	}
	return strings.Join(pieces, "'")
}

func (m *tableMaker) schema() []string {
	schema := m.generator.schema()
	made, seen := pick(m.generator, timeColumns[:2]), pick(m.generator, timeColumns)
	m.rounded = strings.HasPrefix(seen, "timestamptz(3)")
	schema = append(schema, "ALTER TABLE t ADD made "+made+", ADD seen "+seen)
	for i, sql := range schema {
		schema[i] = m.rename(sql)
	}
	return schema
}

func (m tableMaker) template() template {
	g := m.generator
	tp := g.template()
	tp.head = strings.Replace(tp.head, "INTO t", "INTO "+m.table, 1)
	if g.chance(30) {
		tp.head, tp.moreValues = strings.TrimSuffix(tp.head, ")")+", seen)", ", "+pick(g, timeValues)
	}
	if g.chance(40) {
		result := pick(g, timeResults)
		if m.rounded && result == "made = seen" { // true once in a thousand rows, on any connection
			result = "seen = seen::timestamptz(3)"
		}
		tp.tail = " RETURNING " + result
		if g.hasID && g.chance(50) {
			tp.tail += ", id"
		}
	}
	if g.keys != nil && g.chance(50) {
		m.updateWithOwnValues(&tp)
	}
	return tp
}

// updateWithOwnValues gives the template an update in which each ? stands for a value that is none of the row's.
func (m tableMaker) updateWithOwnValues(tp *template) {
	g := m.generator
	own := func(c column) string {
		tp.own = append(tp.own, slot{column: c, wrap: "%s", literal: tp.via == "Q" || g.chance(25)})
		return "?"
	}
	c := pick(g, g.columns)
	stored := "x." + c.name
	var value string
	switch g.IntN(6) {
	case 0:
		value = own(c)
	case 1:
		value = own(c) + "::" + strings.TrimSuffix(c.sql, ` COLLATE "en-x-icu"`)
	case 2:
		value = fmt.Sprintf("CASE WHEN %s IS NULL THEN %s WHEN %s > 1 THEN %s ELSE %[1]s END", stored, own(c), own(column{kind: kinds[0]}), own(c))
	case 3:
		value = fmt.Sprintf("COALESCE(%s, %s)", own(c), stored)
	case 4:
		value = fmt.Sprintf(pick(g, append([]string{"%s"}, c.wrap...)), own(c))
	default:
		value = fmt.Sprintf(cmp.Or(c.update, "COALESCE(%s, %s)"), stored, own(c))
	}
	tp.rebound = nil
	tp.conflict = fmt.Sprintf(" ON CONFLICT (%s) DO UPDATE SET %s = %s", g.names(pick(g, g.keys)), c.name, value)
	if g.chance(50) {
		tp.conflict += ", made = now(), seen = " + pick(g, append([]string{"excluded.seen", "x.made"}, timeValues...))
	}
	if c := pick(g, g.columns); !c.unkeyed && g.chance(30) {
		tp.conflict += fmt.Sprintf(" WHERE x.%s IS DISTINCT FROM %s", c.name, own(c))
	} else if g.chance(15) {
		tp.conflict += timeTest
	}
}

func mixture(makers []tableMaker) (inserts []insert, racy bool) {
	g := makers[0].generator
	type form struct {
		tableMaker
		template
	}
	forms := make([]form, 1+g.IntN(4))
	for i := range forms {
		m := pick(g, makers)
		forms[i] = form{m, m.template()}
		racy = racy || m.indexes > 1 && strings.Contains(forms[i].conflict, "ON CONFLICT (")
	}
	for range 12 {
		f := pick(g, forms)
		tp := f.template
		if g.chance(40) {
			tp.session = append(slices.Clip(tp.session), "SET TimeZone = '"+pick(g, zones)+"'")
		}
		if g.chance(25) {
			tp.via = strings.Replace(tp.via, "B ", "B1 ", 1)
		}
		inserts = append(inserts, f.fill(tp))
	}
	return inserts, racy
}

// mostlyGood drops most of the inserts that would fail, or few would be left to share a commit.
func (s *stage) mostlyGood(g *generator, inserts []insert) []insert {
	defer s.tables.restore(s.t)
	kept := slices.DeleteFunc(slices.Clone(inserts), func(in insert) bool { return s.alone(in).Failed() && g.chance(75) })
	if len(kept) == 0 {
		return inserts[:1]
	}
	return kept[:min(len(kept), 8)]
}

// withoutTimeRace gives all clients the same settings, and so one flush, if any has the timeTest. Of two transactions that overlap, the
// older can meet the younger's row and fail that test. It does so directly too, but the referee knows only serial orders.
func withoutTimeRace(inserts []insert) []insert {
	if !strings.Contains(fmt.Sprint(inserts), timeTest) {
		return inserts
	}
	sets := func(step harness.Step) bool { return strings.Contains(step.String(), `Query String="SET `) }
	inserts = slices.Clone(inserts)
	for i, in := range inserts {
		inserts[i].before = slices.Insert(slices.DeleteFunc(slices.Clone(in.before), sets), 0, harness.Query("SET TimeZone = 'America/Los_Angeles'"))
	}
	return inserts
}

func TestGeneratedMixtures(t *testing.T) { eachSeed(t, runMixtures) }

func runMixtures(t *testing.T, pg *harness.Postgres, seed uint64, y *tally) {
	random := rand.New(rand.NewPCG(seed, 2))
	makers := []tableMaker{{generator: &generator{Rand: random}, table: "t"}, {generator: &generator{Rand: random}, table: "u"}}
	schema := slices.Concat(makers[0].schema(), makers[1].schema())
	if makers[0].role != makers[1].role { // rows of two roles share nothing
		schema = append(schema, "GRANT ALL ON u, t TO writer; GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO writer")
		makers[0].role, makers[1].role = "writer", "writer"
	}
	defer func() {
		if t.Failed() {
			t.Logf("repeat with -seed %d -schemas 1; the schema:\n%s", seed, strings.Join(schema, ";\n"))
		}
	}()
	s := newStage(t, pg, append([]string{paletteSchema}, schema...), fewBackends...)
	for n := range roundsPerSchema {
		inserts, racy := mixture(makers)
		inserts = s.mostlyGood(makers[0].generator, inserts)
		s.compare(inserts, false)
		y.add(s.compare(inserts, false)) // the forms have had their studies
		if !racy {
			inserts := withoutTimeRace(inserts)
			r := s.connect(s.proxied(), inserts)
			s.play(r, func(r *round) {
				s.abreast(r)
				s.expectNone("times were given to several rows of a commit", `(SELECT FROM (SELECT xmin, made FROM t UNION ALL SELECT xmin, made FROM u) made
					GROUP BY xmin::text, made HAVING count(*) > 1) shared`)
			})
			s.check("abreast", r, false, func(i int) harness.Transcript { return s.alone(inserts[i]) })
			y.add(r)
		}
		if n%2 == 0 { // later rounds meet these rows in the tables
			for _, in := range inserts {
				s.alone(in)
			}
			s.tables.save(t)
		}
	}
}
