package merging

import (
	"regexp"
	"strconv"
	"strings"
)

var parameter = regexp.MustCompile(`\$(\d+)`)

// batch is with for several statements under one Sync. Each has the pattern, which must be of one step.
func (s statement) batch(args []any) (in insert) {
	for i, sql := range strings.Split(s.sql, " && ") {
		n := 0
		for _, match := range parameter.FindAllStringSubmatch(sql, -1) {
			number, _ := strconv.Atoi(match[1])
			n = max(n, number)
		}
		one := s
		if one.sql = sql; one.via == "" {
			one.via = "P B Dp E S"
		}
		if next := one.with(args[:n]...); i == 0 {
			in = next
		} else {
			in.step = append(in.step[:len(in.step)-1], next.step...)
		}
		args = args[n:]
	}
	return in
}
