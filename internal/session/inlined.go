package session

import (
	_ "embed"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A backend that first reads a domain's check under a role that may call its function puts in the body, and tests that right no more.
// Under any other role it keeps the call, which is right for all. So it is made to read the check under such a role. After a transaction
// that has changed its role, the backend is closed unless the server shows that it still has the call, or that the login has no such role.

//go:embed inlined.sql
var inlinedSQL string

// checks names some domains and the restricted functions in their checks, as arrays in SQL.
type checks struct{ domains, functions string }

func checksOf(v *plain.Verdict) checks {
	return checks{carry.OIDArray(v.Domains), carry.OIDArray(v.Restricted)}
}

// inlined is what is known of such checks on one backend.
type inlined struct {
	blocks  map[checks]bool // whether the backend has run their block, or may not
	used    []checks        // in this lease
	doubted bool            // and perhaps under another role
	common  []string        // the functions that it may have put in, since all roles could call them
}

func (s *session) blockFor(c checks) string {
	return "DO " + sqltext.QuoteLiteral(fmt.Sprintf(inlinedSQL, hex.EncodeToString([]byte(s.client.Login.User)), c.domains, c.functions))
}

func (in *inlined) noteUsed(v *plain.Verdict) {
	if c := checksOf(v); !slices.Contains(in.used, c) {
		in.used = append(in.used, c)
	}
}

// readChecks comes ahead of a statement that has been accounted for. The caller must check s.txn.Skipping.
func (s *session) readChecks(text *classify.Summary, v *plain.Verdict) error {
	in := s.link.inlined()
	if in == nil || !v.Kinds.Has(plain.KeepsRight) || v.Kinds.Has(plain.KeepsStyle) || v.Level == plain.Owner || s.link.unfit || s.txn.Failed() {
		return nil
	}
	c := checksOf(v)
	if _, tried := in.blocks[c]; tried || text.Early && !s.mayRunApart() { // it would take the snapshot
		return nil
	}
	allowed, err := s.askAhead("SELECT WHERE "+backend.MayRunBlocksSQL, s.mayRunApart())
	if len(allowed) > 0 {
		_, err = s.askAhead(s.blockFor(c), s.mayRunApart())
	}
	if !s.txn.Skipping() && allowed != nil {
		in.blocks[c] = len(allowed) > 0
	}
	return err
}

// settleInlined is for an idle backend that is about to be released. A loss shows at the next exchange.
func (s *session) settleInlined() {
	l, in := s.link, s.link.inlined()
	if in == nil || !in.doubted || l.unfit || l.broken != nil {
		return
	}
	defer func() { l.counts.reads, l.counts.movedAt = "", plain.Now() }() // it reads definitions
	for _, c := range in.used {
		if allowed, tried := in.blocks[c]; tried && !allowed {
			return
		}
		rows, err := s.ask("SET LOCAL statement_timeout = 0;" + s.blockFor(c))
		if err != nil || len(rows) != 1 {
			return
		}
		for oid := range strings.SplitSeq(strings.Trim(rows[0][0], "{}"), ",") {
			if oid != "" && !slices.Contains(in.common, oid) {
				in.common = append(in.common, oid)
			}
		}
	}
	in.doubted = false
}

// lackingSQL takes functions, and has a row if the login can take a role that may not call one.
const lackingSQL = `SELECT true FROM pg_roles, unnest($1::oid[]) f
WHERE pg_has_role(SESSION_USER, oid, 'MEMBER') AND has_function_privilege(oid, f, 'EXECUTE') IS NOT TRUE LIMIT 1`

// staysCommon reports whether all roles may still call what an idle backend may have put in for that reason.
func (s *session) staysCommon(in *inlined) bool {
	if len(in.common) == 0 {
		return true
	}
	rows, err := s.askCatalog(lackingSQL, "{"+strings.Join(in.common, ",")+"}")
	return err == nil && len(rows) == 0
}

func (l *link) inlined() *inlined {
	if kept, ok := l.conn.Compiled.(*compiled); ok {
		return &kept.inlined
	}
	return nil
}

func (l *link) doubtsInlined() bool { return l.inlined() != nil && l.inlined().doubted }
