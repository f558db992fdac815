package catalog

import (
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// ByScript returns an Ask that sends all of it as one simple query.
func ByScript(run func(sql string) ([][]string, error)) Ask {
	return func(sql string, args ...string) ([][]string, error) {
		return run(strings.Join(append(Shield(), strings.Replace(sql, "$1", sqltext.QuoteLiteral(args[0]), 1)), ";"))
	}
}
