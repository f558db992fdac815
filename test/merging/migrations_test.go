package merging

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Migrations of types, defaults and domains come at each point of a study, a Parse and a Bind, and some are taken back.
// Each row is also sent directly, and both must get the same answer and be stored alike.
func TestMigrationsAmidStudiesParsesAndBinds(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			eachStage(t, []string{migratedSchema}, func(t *testing.T, s *stage) {
				m := &migrating{stage: s, random: rand.New(rand.NewPCG(seed, 0)), choices: make([]int, len(migrationChoices))}
				m.node, m.twin = s.proxied().With("TimeZone", "America/New_York").Dial(t), s.direct.With("TimeZone", "America/New_York").Dial(t)
				moves := []func(){m.between, m.between, m.duringAStudy, m.behindAStudy, m.aheadOfAParse, m.behindASync, m.behindAFlush}
				for range 30 {
					m.draw()
					moves[m.random.IntN(len(moves))]()
					m.insert()
				}
				if s.metrics().Inserts("merged") == 0 {
					t.Error("no row has merged")
				}
			}, "--study-wait", "10s")
		})
	}
}

const migratedSchema = `CREATE DOMAIN unit AS text DEFAULT 'a'; CREATE TYPE mood AS ENUM ('x', 'y'); CREATE TYPE mood2 AS ENUM ('x', 'y');
	CREATE FUNCTION tag() RETURNS text IMMUTABLE RETURN 'one'; CREATE FUNCTION tag2() RETURNS text IMMUTABLE RETURN 'two';
	CREATE TABLE t (way text, at timestamp, zip text, size int, unit unit, note text, mood mood DEFAULT 'x', tag text DEFAULT tag(), extras jsonb)`

// swap returns a migration that exchanges two names, and so takes itself back.
func swap(rename, one, other, spare string) [2]string {
	sql := fmt.Sprintf(rename+";"+rename+";"+rename, one, spare, other, one, spare, other)
	return [2]string{sql, sql}
}

// Each of these has two states, of which the table begins with the first.
var migrationChoices = [][2]string{
	{"ALTER TABLE t ALTER at TYPE timestamp", "ALTER TABLE t ALTER at TYPE timestamptz"},
	{"ALTER TABLE t ALTER zip TYPE text", "ALTER TABLE t ALTER zip TYPE int USING NULL"},
	{"ALTER TABLE t ALTER size TYPE int", "ALTER TABLE t ALTER size TYPE numeric"},
	{"ALTER TABLE t ALTER note DROP DEFAULT", "ALTER TABLE t ALTER note SET DEFAULT 'n'"},
	{"ALTER DOMAIN unit SET DEFAULT 'a'", "ALTER DOMAIN unit SET DEFAULT 'b'"},
	swap("ALTER TYPE %s RENAME TO %s", "mood", "mood2", "spare"),
	swap("ALTER FUNCTION %s RENAME TO %s", "tag", "tag2", "spare"),
	swap("ALTER TYPE mood RENAME VALUE %s TO %s", "'x'", "'y'", "'z'"),
}

type migrating struct {
	*stage
	random     *rand.Rand
	node, twin *harness.Client
	choices    []int
	form       int
	subject    int // of the next migration
	history    []string
}

// draw picks that, and a form which is new half of the time.
func (m *migrating) draw() {
	m.subject = m.random.IntN(len(m.choices))
	m.form += m.random.IntN(2)
}

// migration returns the next. The one after it takes it back.
func (m *migrating) migration() string {
	m.choices[m.subject] ^= 1
	m.history = append(m.history, migrationChoices[m.subject][m.choices[m.subject]])
	return m.history[len(m.history)-1]
}

// parse has the present form. One with extras is studied for its Parse, but described by the server.
func (m *migrating) parse(extras string) harness.Step {
	sql := fmt.Sprintf("INSERT INTO t (way, at, zip, size, unit, note, mood, tag, extras) VALUES ($1, $2, $3, $4, DEFAULT, DEFAULT, DEFAULT, DEFAULT, %s) RETURNING unit AS u%d, note, mood, tag", extras, m.form)
	return harness.Step{harness.Parse("", sql), harness.DescribeStatement("")}
}

func bindAs(way string) harness.Step {
	return harness.Step{harness.Bind("", way, "2026-06-01T12:00:00Z", "01234", "7"), harness.Execute(0), harness.Sync()}
}

func synced(step harness.Step) harness.Step { return append(step, harness.Sync()) }

// compareRows takes the replies to a row that has been sent both ways.
func (m *migrating) compareRows(got, want harness.Transcript) {
	m.t.Helper()
	stored := func(way string) []string {
		return m.admin("WITH gone AS (DELETE FROM t WHERE way = '" + way + "' RETURNING at, zip, size, unit, note, mood, tag) SELECT * FROM gone")
	}
	if have, should := stored("node"), stored("twin"); want.Failed() || !slices.Equal(got, want) || !slices.Equal(have, should) {
		m.t.Fatalf("after %q, the node has stored %q and answered:\n%v\ndirectly %q:\n%v", m.history, have, got, should, want)
	}
}

func (m *migrating) insert() {
	for _, extras := range []string{"NULL", "'{}'"} {
		m.compareRows(m.node.Do(slices.Concat(m.parse(extras), bindAs("node"))), m.twin.Do(slices.Concat(m.parse(extras), bindAs("twin"))))
	}
}

func (m *migrating) between() { m.admin(m.migration()) }

func (m *migrating) duringAStudy() {
	m.form++
	harness.Must(m.t, m.node.Send(synced(m.parse("'{}'"))))
	for range 1 + m.random.IntN(4) {
		m.admin(m.migration())
	}
	expect(m.t, m.node, "")
}

func (m *migrating) behindAStudy() {
	m.form++
	m.admin(m.migration())
	m.node.Do(synced(m.parse("'{}'")))
	m.admin(m.migration())
}

func (m *migrating) aheadOfAParse() {
	m.insert()
	m.admin("BEGIN; LOCK t; " + m.migration())
	harness.Must(m.t, m.node.Send(synced(m.parse("NULL"))))
	harness.Eventually(m.t, "the Parse to wait for the lock", func() bool { return m.lockWaiters() > 0 })
	m.admin("COMMIT")
	m.compareRows(append(m.node.Receive(), m.node.Do(bindAs("node"))...), m.twin.Do(synced(m.parse("NULL")), bindAs("twin")))
}

// behindASync leaves both statements with their old types, so not each migration suits it: a text is no integer,
// and the server may or may not notice a domain's new default.
func (m *migrating) behindASync() {
	m.subject = []int{0, 2, 3}[m.random.IntN(3)]
	got, want := m.node.Do(synced(m.parse("NULL"))), m.twin.Do(synced(m.parse("NULL")))
	m.admin(m.migration())
	m.compareRows(append(got, m.node.Do(bindAs("node"))...), append(want, m.twin.Do(bindAs("twin"))...))
}

// behindAFlush could not be done directly. The row must be stored as one whose Parse came behind the migration.
func (m *migrating) behindAFlush() {
	m.insert()
	m.node.Do(append(m.parse("NULL"), harness.Flush()))
	if m.admin("BEGIN; SET LOCAL lock_timeout = 100"); m.tables.admin.Query("LOCK t").Failed() { // the Parse has kept a backend
		m.admin("ROLLBACK")
	} else {
		m.admin(m.migration() + "; COMMIT")
	}
	m.twin.Do(synced(m.parse("NULL")))
	earlier := m.random.IntN(3) // rows under the same Sync
	batch := func(way string) harness.Step { return append(slices.Repeat(bindAs(way)[:2], earlier), bindAs(way)...) }
	m.compareRows(m.node.Do(batch("node")), m.twin.Do(batch("twin")))
}
