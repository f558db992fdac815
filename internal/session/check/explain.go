package check

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/schema"
)

// A backend that has read definitions has mostly only met an object for the first time, or again after an ANALYZE.
// Its check still passes if the server shows that none has changed since before the transaction.

func (c *Checker) mayLook() bool { return time.Since(c.refusedAt) >= schema.ForbiddenFor }

// QuietSince asks an idle backend since when no relation has changed. A loss shows at the next exchange.
func (c *Checker) QuietSince(db *schema.Database) plain.Moment {
	before := c.quietSince
	if c.look(db); c.quietSince != before { // the backend may have forgotten the witnesses of its mark too
		c.markedAt = -markLife
	}
	return c.quietSince
}

// WasUndisturbed asks an idle backend whether no function, operator or relation has changed since before the transaction.
func (c *Checker) WasUndisturbed(db *schema.Database) bool {
	if c.QuietSince(db) >= c.began {
		return false
	}
	rows, err := c.Line.Ask(relay.Query{SQL: lease.ChangedMeanwhileSQL(true, nil), Catalog: true})
	return err == nil && len(rows) == 0
}

// look asks whether a relation has changed since the last look, and returns the backend's reads of all else.
func (c *Checker) look(db *schema.Database) (others lease.Reads) {
	sent := plain.Now()
	if !c.mayLook() {
		return c.takeLook(db, nil, nil, sent)
	}
	rows, err := c.ask(func() {
		c.Execute(lease.OwnPath, relay.Asked())
		c.Execute(lease.Names, relay.Asked())
	})
	return c.takeLook(db, rows, err, sent)
}

// takeLook takes the row of lease.Names, or else why there is none.
func (c *Checker) takeLook(db *schema.Database, rows [][]string, err error, sent plain.Moment) (others lease.Reads) {
	if len(rows) == 0 {
		if c.quietSince = plain.Now(); schema.IsDenial(err) {
			c.refusedAt = time.Now()
		}
		return ""
	}
	if rows[0][0] == "t" && c.quietSince != 0 { // a converted backend may have been asked before
		db.NoteQuiet(c.quietSince, sent)
	} else {
		c.quietSince = plain.Now()
	}
	return lease.Reads(rows[0][1])
}

// explainReads is for an idle backend that has read definitions since its mark. It reports whether those were only of relations, and of schemas that have not changed.
func (c *Checker) explainReads(db *schema.Database, asciiSafe bool) (onlyRelations bool) {
	settles := c.schemas.lately
	others, row := c.recount(db, settles)
	onlySchemas := others != c.others && lease.DifferInSchemasOnly(c.others, others)
	if c.schemas.lately = onlySchemas; onlySchemas {
		if c.schemas.watched, c.schemas.met = true, c.schemas.met+1; !settles {
			_, row = c.recount(db, true)
		}
	}
	switch onlyRelations = others != "" && others == c.others || onlySchemas && c.schemas.since < c.began; {
	case onlyRelations:
		if c.rereadAt = c.quietSince; onlySchemas {
			c.schemas.rereadAt = c.schemas.since
		}
		if row != nil {
			c.Line.Reads, c.others = lease.Reads(row[lease.RecountReads]), lease.Reads(row[lease.RecountOthers])
		}
	case others != "" && c.quietSince < c.began && c.stampsHold(db, others, asciiSafe):
		c.rereadAt = c.quietSince
	default:
		c.MovedAt = plain.Now()
	}
	if c.quietSince > c.began {
		db.NoteSurprise(c.quietSince)
	}
	return onlyRelations
}

// stampsHold reports whether the backend's other reads are of schemas, functions, types, operators and domains' checks, and none of those has changed since MovedAt.
// If not, the caller must advance that.
func (c *Checker) stampsHold(db *schema.Database, others lease.Reads, asciiSafe bool) bool {
	args := lease.StampArgs(c.others, others, 0)
	if args != nil && lease.NeedsWitnesses(args) {
		if args = nil; asciiSafe {
			args = c.callWitnesses(db)
		}
	}
	if args == nil {
		return false
	}
	rows, _ := c.ask(func() {
		c.Execute(lease.OwnPath, relay.Asked())
		c.Execute(lease.Stamp, relay.Asked(), args...)
	})
	if len(rows) > 0 && rows[0][len(c.stamps)] == "f" {
		if c.CodeMovedAt = plain.Now(); lease.AsksForDomains(args) {
			c.ChecksMovedAt = c.CodeMovedAt
		}
	}
	return len(rows) > 0 && c.stamps.Take(args, rows[0])
}

// queueFirstStamp lets stampsHold explain the first transaction's reads.
func (c *Checker) queueFirstStamp() {
	o := relay.Asked()
	o.Takes = func(row []string) { c.stamps.Take(lease.FirstStampArgs, row) }
	c.Execute(lease.Stamp, o, lease.FirstStampArgs...)
}

// callWitnesses has the backend read all domains of the transaction's proofs, and returns the arguments of lease.Stamp for its reads until then.
func (c *Checker) callWitnesses(db *schema.Database) []string {
	const most = 1024
	var domains []uint32
	for _, v := range c.Reach.Verdicts {
		if v.Level != plain.Owner && !v.Kinds.Has(plain.Latent) {
			domains = append(domains, v.Domains...)
		}
	}
	slices.Sort(domains)
	if domains = slices.Compact(domains); len(domains) == 0 || len(domains) > most {
		return nil
	}
	const impatient = "SET LOCAL lock_timeout = 10;"
	rows, err := c.Line.Ask(relay.Query{SQL: impatient + fmt.Sprintf(lease.WitnessesSQL, carry.OIDArray(domains))})
	if err != nil || len(rows) == 0 {
		return nil
	}
	witnesses, _ := strconv.Atoi(rows[0][0])
	if _, err := c.Line.Ask(relay.Query{SQL: impatient + rows[0][1]}); err != nil {
		return nil
	}
	if others := c.look(db); others != "" && c.quietSince < c.began {
		return lease.StampArgs(c.others, others, witnesses)
	}
	return nil
}

// verifyLate verifies a transaction's proofs after its end, where only relations are in doubt. That counts if none has
// changed from before the transaction until now, since nothing can then have come and gone.
func (c *Checker) verifyLate(r *schema.Reader, ask catalog.Ask) bool {
	quiet, since := c.quietSince, max(c.quietSince, c.schemas.since)
	if quiet >= c.began {
		return false
	}
	if _, err := r.Refresh(ask, since, slices.Clone(c.Reach.Verdicts)); err != nil || !c.verifiedSince(since) {
		return false
	}
	return c.QuietSince(r.Database) == quiet
}
