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
	omits    bool   // a column is left out where it would be NULL, as by Ecto, Prisma and ActiveRecord
	before   string // a comment, as sqlc's
	after    string
}

func drawSpelling(random *rand.Rand) spelling {
	return pick(random, spelling{}, spelling{}, spelling{omits: true}, spelling{quoted: true}, spelling{casts: true},
		spelling{quoted: true, defaults: true, after: ";"}, spelling{before: "-- name: Append{name} :one\n", after: "\n"})
}

// maxOmitted bounds the columns that a spelling omits, since each set of them makes a statement.
const maxOmitted = 5

// optional returns the columns that a form's inserts may omit.
func (f *form) optional() (columns []*column) {
	for i := range f.columns {
		if c := &f.columns[i]; f.spelling.omits && c.nulls > 0 && len(columns) < maxOmitted {
			columns = append(columns, c)
		}
	}
	return columns
}

// lists returns the names and the values of a form's insert. omitted has a bit for each optional column.
func (s spelling) lists(f *form, omitted int) (names, values string) {
	var n, v []string
	for _, c := range f.columns {
		if i := slices.IndexFunc(f.optional(), func(o *column) bool { return o.name == c.name }); i >= 0 && omitted&(1<<i) != 0 {
			continue
		}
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
