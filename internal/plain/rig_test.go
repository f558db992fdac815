package plain

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.UnitMain(m) }

// rig is a Prover and a database.
type rig struct {
	Prover
	t      testing.TB
	target harness.Target
	conn   *pgx.Conn
	asks   int
	path   []string
}

func newRig(t testing.TB, pg *harness.Postgres, setup ...string) *rig {
	target := pg.NewDatabase(t, setup...)
	r := &rig{t: t, target: target, conn: target.Pgx(t), path: []string{"public"}}
	r.reread.Store(mostReread) // so that it verifies by versions
	return r
}

func (r *rig) exec(sql string) {
	r.t.Helper()
	if _, err := r.conn.PgConn().Exec(context.Background(), sql).ReadAll(); err != nil {
		r.t.Fatalf("%s: %v", sql, err)
	}
}

// ask is a catalog.Ask.
func (r *rig) ask(sql string, args ...string) (rows [][]string, err error) {
	r.asks++
	r.exec("BEGIN; " + strings.Join(catalog.Shield(), ";"))
	defer r.exec("COMMIT")
	result := r.conn.PgConn().ExecParams(context.Background(), sql, [][]byte{[]byte(args[0])}, nil, nil, nil).Read()
	for _, row := range result.Rows {
		var texts []string
		for _, column := range row {
			texts = append(texts, string(column))
		}
		rows = append(rows, texts)
	}
	return rows, result.Err
}

// prove returns the verdict on a Parse, once all that it names has been read and verified.
func (r *rig) prove(sql string, params ...[]byte) *Verdict {
	r.t.Helper()
	st := Parse([]byte(sql), standard, nil)
	path := func() []string { return r.path }
	verdicts := []*Verdict{r.Prove(&st, params, path)}
	if _, err := r.Refresh(r.ask, 0, verdicts); err != nil {
		r.t.Fatalf("%s: %v", sql, err)
	}
	if v := r.Prove(&st, params, path); describe(v) != describe(verdicts[0]) {
		r.t.Errorf("%s: Refresh gives %s, and then Prove gives %s", sql, describe(verdicts[0]), describe(v))
	}
	return r.Prove(&st, params, path)
}

var kindNames = strings.Fields(`Settings AnySetting Locks Channels Cursors Statements Temporary Definitions Releases Remote Plans Compiles
Draws DrawsAny ReadsDraws ReadsStatements KeepsTypes Latent Writes Relaxes Applies Skips SkipsWithin SkipsAfterWrite RunsCode DefinesWithin KeepsPath Keeps Lingers Unlistable Unseen Notifies Attaches KeepsStyle Lowers TimesStatement KnowsPID KeepsRight Unwatches Projects ProjectsLate EditsProjected`)

// traits lists a verdict as words: its level, its kinds and the items of its lists.
func traits(v *Verdict) []string {
	words := []string{v.Level.String()}
	for i, name := range kindNames {
		if v.Kinds.Has(1 << i) {
			words = append(words, name)
		}
	}
	for prefix, names := range map[string][]string{"set": v.Settings, "local": v.Locals, "role": v.Roles, "schema": v.Schemas, "declares": v.Declares, "makes": v.Makes} {
		for _, name := range names {
			words = append(words, prefix+":"+strings.ReplaceAll(name, Unknown, "?"))
		}
	}
	h := v.Held()
	for name, has := range map[string]bool{
		"covered": h.Covered, "searches": h.Searches, "secured": h.Secured, "code": h.Code, "undoable": h.Undoable, "actor": h.Actor != "", "types": h.Types != "", "enums": h.Enums != "",
	} {
		if has {
			words = append(words, name)
		}
	}
	for _, d := range v.Defaults {
		words = append(words, "reset:"+d.Name)
	}
	slices.Sort(words[1:])
	return append(words, fmt.Sprint("sequences:", len(v.Sequences)))
}

func describe(v *Verdict) string {
	if v.Level == Owner {
		return fmt.Sprint(traits(v), ": ", v.Cause)
	}
	return fmt.Sprint(traits(v))
}
