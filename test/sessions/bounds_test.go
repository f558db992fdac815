package sessions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	boundsSchema = `CREATE TYPE due AS ENUM ('today', 'later'); CREATE DOMAIN word AS text CHECK (VALUE = 'today'); CREATE SEQUENCE ids;
		CREATE TABLE tasks (due due, word word, at timestamptz, ats timestamptz[]); CREATE TABLE notes (id serial, body text)`
	fewStatements = 4
)

// Each bound on what a session follows is driven past by a drawn amount. Its client must get what a direct one does.
func TestSessionIsFollowedPastItsBounds(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := script{undisturbed: true}.server(t, install) // behind DDL or an ANALYZE the server reads a clock word again
		for name, draw := range map[string]func(*rand.Rand) []harness.Step{
			"statements": pastTheStatements, "repeats": pastTheRepeats, "clock words": pastTheClockWords, "pipelines": pastAPipelinesEnd,
		} {
			t.Run(name, func(t *testing.T) {
				direct, served := pg.NewTwins(t, boundsSchema)
				served = served.Via(harness.StartProxy(t, served.URL(), "--max-client-statements", fmt.Sprint(fewStatements)).Addr)
				random := rand.New(rand.NewPCG(1, 0))
				for range 24 {
					twin, client := direct.Dial(t), served.Dial(t)
					for _, step := range draw(random) {
						harness.Compare(t, twin, client, step)
					}
					twin.Close()
					client.Close()
				}
			})
		}
	})
}

func oneOf(random *rand.Rand, choices ...string) string { return choices[random.IntN(len(choices))] }

func asQueries(texts ...string) (steps []harness.Step) {
	for _, sql := range texts {
		steps = append(steps, harness.Query(sql))
	}
	return steps
}

func pastTheStatements(random *rand.Rand) []harness.Step {
	texts := []string{"SELECT nextval('ids')"}
	for n := range fewStatements - 1 + random.IntN(3) {
		texts = append(texts, fmt.Sprintf("PREPARE leaked_%d AS SELECT 1", n))
	}
	last := []string{"PREPARE last AS " + oneOf(random, "INSERT INTO notes DEFAULT VALUES", "SELECT set_config('search_path', 'other, public', false)", "SELECT nextval('ids')"), "EXECUTE last", "DEALLOCATE last"}
	if random.IntN(2) == 0 {
		last = slices.Concat([]string{"BEGIN"}, last, []string{"COMMIT"})
	}
	texts = slices.Concat(texts, last, []string{"SHOW search_path", "SELECT current_setting('search_path')"}, lastDraw(last))
	steps := asQueries(texts...)
	if random.IntN(2) == 0 {
		steps[slices.Index(texts, "EXECUTE last")] = harness.Step{harness.Bind("last"), harness.Execute(0), harness.Sync()}
	}
	return steps
}

// lastDraw asks for that of some statements, if they have one. Otherwise code that is not proved may end lastval.
func lastDraw(texts []string) []string {
	if strings.Contains(strings.Join(texts, ""), "set_config") {
		return nil
	}
	return []string{"SELECT lastval()"}
}

// The runs ahead of the last may fail in its place, so only what is stored is compared.
func pastTheRepeats(random *rand.Rand) []harness.Step {
	runs := strings.Repeat(oneOf(random, "EXECUTE last;", "EXECUTE last; EXECUTE other;"), 60+random.IntN(1000))
	return asQueries("SELECT nextval('ids')", "PREPARE other AS SELECT 1", "PREPARE last AS INSERT INTO notes (body) VALUES (lastval())",
		runs+"SELECT nextval('ids'); EXECUTE last", "SELECT count(*), sum(body::int) FROM notes")
}

func pastTheClockWords(random *rand.Rand) []harness.Step {
	other := oneOf(random, "('today', NULL, NULL, NULL), ", "(NULL, 'today', NULL, NULL), ")
	timed := oneOf(random, "(NULL, NULL, 'now', NULL)", `(NULL, NULL, NULL, '{n\ow}')`, `(NULL, NULL, NULL, '{"no\w"}')`)
	prepare := "PREPARE plan AS INSERT INTO tasks VALUES " + strings.Repeat(other, random.IntN(40)) + timed
	return asQueries("DELETE FROM tasks", prepare, "EXECUTE plan", "SELECT 2", "EXECUTE plan", "SELECT count(DISTINCT at) + count(DISTINCT ats) FROM tasks")
}

func pastAPipelinesEnd(random *rand.Rand) []harness.Step {
	var step harness.Step
	for sql := range strings.SplitSeq(oneOf(random, "DISCARD ALL", "VACUUM notes", "DROP DATABASE IF EXISTS absent",
		"BEGIN;SET TimeZone = 'Asia/Tokyo';COMMIT", "BEGIN;SET TimeZone = 'Asia/Tokyo';ROLLBACK", "SET TimeZone = 'Asia/Tokyo';COMMIT"), ";") {
		step = append(step, harness.Parse("", sql), harness.Bind(""), harness.Execute(0))
	}
	insert := harness.Query("INSERT INTO notes (body) VALUES ('a note')")
	return []harness.Step{append(step, insert...), insert}
}
