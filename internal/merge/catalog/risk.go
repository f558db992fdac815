package catalog

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// RiskOf asks the judge of late times about a statement.
func RiskOf(s Server, sql string, params []uint32, d sqltext.Dialect) (*plain.Risk, error) {
	v, err := prove(s, sql, params, d)
	if err != nil {
		return nil, err
	}
	return v.Risk(d, false, plain.Text{SQL: []byte(sql)}), nil
}

// EndsWithRollback reports whether a statement is shown to do nothing that would outlast one.
func EndsWithRollback(s Server, sql string, params []uint32, d sqltext.Dialect) bool {
	v, err := prove(s, sql, params, d)
	return err == nil && v.EndsWithRollback()
}

func prove(s Server, sql string, params []uint32, d sqltext.Dialect) (*plain.Verdict, error) {
	schemas, err := searchPath(s)
	if err != nil {
		return nil, err
	}
	var prover plain.Prover
	claim := plain.Parse([]byte(sql), d, params)
	verdicts := []*plain.Verdict{prover.Prove(&claim, nil, func() []string { return schemas })}
	_, err = prover.Refresh(s.Ask, 0, verdicts)
	return verdicts[0], err
}
