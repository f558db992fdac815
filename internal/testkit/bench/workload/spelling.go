package workload

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// spelling is how an application's library writes its inserts. The zero value is the plainest.
type spelling struct {
	quoted   bool   // names of columns, as Django and GORM
	casts    bool   // of parameters, as SQLAlchemy
	defaults bool   // omitted columns are listed with DEFAULT, as by Drizzle and Sequelize
	before   string // a comment, as sqlc's
	after    string
}

func drawSpelling(random *rand.Rand) spelling {
	return pick(random, spelling{}, spelling{}, spelling{}, spelling{quoted: true}, spelling{casts: true},
		spelling{quoted: true, defaults: true, after: ";"}, spelling{before: "-- name: Append{name} :one\n", after: "\n"})
}

// lists returns the names and the values of a form's insert.
func (s spelling) lists(f *form) (names, values string) {
	var n, v []string
	for _, c := range f.columns {
		n, v = append(n, c.name), append(v, "$"+c.name)
		if s.casts {
			v[len(v)-1] += c.cast
		}
	}
	for i := 0; s.defaults && i < len(f.defaults); i++ {
		n, v = append(n, strings.Fields(f.defaults[i])[0]), append(v, "DEFAULT")
	}
	for i := 0; s.quoted && i < len(n); i++ {
		n[i] = `"` + n[i] + `"`
	}
	return strings.Join(n, ", "), strings.Join(v, ", ")
}

// tracedDrivers parse each statement anew, so a comment that differs each time costs them nothing.
var tracedDrivers = []string{"unnamed", "sized", "describe", "simple", "literal"}

// appendTrace appends the comment with which sqlcommenter ties a statement to its trace.
func (w *Workload) appendTrace(dst []byte, r *Row) []byte {
	if !w.traced || !slices.Contains(tracedDrivers, w.Driver(r.Token.Client())) {
		return dst
	}
	return append(strconv.AppendUint(append(dst, " /*traceparent='00-"...), r.hash, 16), "-01'*/"...)
}
