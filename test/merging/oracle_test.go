package merging

import (
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestRefereeCatchesWrongAnswers tampers with a true outcome in the ways that a proxy could go wrong.
func TestRefereeCatchesWrongAnswers(t *testing.T) {
	t.Parallel()
	s := newStage(t, harness.Newest(t), []string{"CREATE TABLE t (id serial, k int UNIQUE, v text)"})
	st := statement{sql: "INSERT INTO t (k, v) VALUES ($1, $2) RETURNING id"}
	inserts := []insert{st.with(1, "a"), st.with(2, "b"), st.with(2, "c")}
	tamperings := map[string]func(o *outcome){
		"swapped IDs":       func(o *outcome) { o.replies[0], o.replies[1] = o.replies[1], o.replies[0] },
		"a repeated ID":     func(o *outcome) { o.replies[0] = o.replies[1] },
		"a misplaced error": func(o *outcome) { o.replies[1], o.replies[2] = o.replies[2], o.replies[1] },
		"a lost row":        func(o *outcome) { o.stored = o.stored[1:] },
		"a duplicated row":  func(o *outcome) { o.stored = append(o.stored, o.stored[0]) },
		"a changed value":   func(o *outcome) { o.stored[0] = strings.Replace(o.stored[0], ",a)", ",A)", 1) },
		"a changed error field": func(o *outcome) {
			o.replies[2] = strings.Split(strings.Replace(o.replies[2].String(), `SchemaName="public"`, "", 1), "\n")
		},
	}
	verdict := func(tamper func(*outcome)) string {
		r := s.connect(s.direct, inserts)
		s.play(r, s.oneByOne)
		tamper(&r.outcome)
		defer s.tables.restore(t)
		return judge(t, s.tables, r.outcome, false, func(i int) harness.Transcript { return s.alone(inserts[i]) })
	}
	for name, tamper := range tamperings {
		if verdict(tamper) == "" {
			t.Errorf("the referee accepted %s", name)
		}
	}
	anotherOrder := func(o *outcome) {
		slices.Reverse(inserts)
		slices.Reverse(o.replies)
	}
	if difference := verdict(anotherOrder); difference != "" {
		t.Errorf("the referee refused a right answer in another order:\n%s", difference)
	}
}
