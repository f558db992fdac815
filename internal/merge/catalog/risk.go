package catalog

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// RiskOf asks the judge of late times about a statement.
func RiskOf(s Server, sql string, params []uint32, d sqltext.Dialect) (*plain.Risk, error) {
	schemas, err := searchPath(s)
	if err != nil {
		return nil, err
	}
	var prover plain.Prover
	claim := plain.Parse([]byte(sql), d, params)
	verdicts := []*plain.Verdict{prover.Prove(&claim, nil, func() []string { return schemas })}
	if _, err := prover.Refresh(s.Ask, 0, verdicts); err != nil {
		return nil, err
	}
	return verdicts[0].Risk(d, false, plain.Text{SQL: []byte(sql)}), nil
}
