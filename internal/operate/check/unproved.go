package check

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

const sharing subject = "sharing"

// Limits on what is printed for one database.
const (
	maxCauses  = 20
	maxThrough = 3
)

// unproved names the code whose clients would each keep a backend.
func unproved(ctx context.Context, conn *backend.Conn, database string, vouched []string) (findings []Finding) {
	var prover plain.Prover
	prover.Vouch(vouched)
	found, err := prover.Audit(Asker(ctx, conn))
	for _, u := range found[:min(len(found), maxCauses)] {
		users := strings.Join(u.Through[:min(len(u.Through), maxThrough)], ", ")
		if more := len(u.Through) - maxThrough; more > 0 {
			users += " and " + strconv.Itoa(more) + " more"
		}
		findings = append(findings, sharing.is(Warning, "in database %q, %s; a client that uses %s may keep a backend until it leaves", database, u.Cause, users))
	}
	if len(found) > maxCauses {
		findings = append(findings, sharing.is(Warning, "database %q has %d such causes in all", database, len(found)))
	}
	if err != nil {
		findings = append(findings, sharing.is(Warning, "not tested in database %q: %v", database, err))
	}
	return findings
}

// Asker lets a proof read the catalog on an idle backend.
func Asker(ctx context.Context, conn *backend.Conn) catalog.Ask {
	return func(sql string, args ...string) ([][]string, error) {
		if _, err := conn.Script(ctx, "BEGIN; "+strings.Join(catalog.Shield(), "; ")); err != nil {
			return nil, err
		}
		rows, err := conn.Query(ctx, sql, args...)
		_, ended := conn.Script(ctx, "ROLLBACK")
		return rows, cmp.Or(err, ended)
	}
}
