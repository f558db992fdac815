package check

import (
	"encoding/json"
	"slices"
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/schema"
)

// With thousands of tables nearly each transaction meets one that is new to its backend, and some other is always being changed.

// schemas is what a backend has shown of those.
type schemas struct {
	since    plain.Moment // none has changed between then and its last recount
	rereadAt plain.Moment // as MovedAt
	analysed string       // lease.Recount, by its last row
	watched  bool         // it has had to explain reads of some
	refused  bool         // by the server

	lately bool // its last explanation was of such reads
	met    int  // how many have been since it loaded them all
	pages  int  // of their catalog
}

// isLoadDue reports whether explaining single schemas has cost as much as loading all would.
func (s *schemas) isLoadDue() bool {
	const least, mostPages = 4, 1024
	return s.met >= least+s.pages && s.pages <= mostPages
}

func (s *schemas) take(row []string) {
	if row[lease.RecountAnalysed] != s.analysed {
		s.since, s.analysed = plain.Now(), row[lease.RecountAnalysed]
	}
}

// queueWatch comes ahead of a mark. By it a change of a schema counts against no later transaction.
func (c *Checker) queueWatch() {
	if c.schemas.watched && !c.schemas.refused {
		o := relay.Asked()
		o.Takes = c.schemas.take
		c.Execute(lease.OwnPath, relay.Asked())
		c.Execute(lease.Recount, o)
	}
}

// recount is look, and also returns the row of lease.Recount, if there is one. Only if it settles does it show that no schema has changed.
func (c *Checker) recount(db *schema.Database, settles bool) (others lease.Reads, row []string) {
	s, sent := &c.schemas, plain.Now()
	if !c.mayLook() || s.refused {
		others, s.since = c.look(db), plain.Now()
		return others, nil
	}
	loads, settled, takesSettled := settles && s.isLoadDue(), !settles, relay.Asked()
	takesSettled.Takes = func(row []string) {
		settled = row[0] == "t"
		s.pages, _ = strconv.Atoi(row[1])
	}
	rows, err := c.ask(func() {
		c.Execute(lease.OwnPath, relay.Asked())
		c.Execute(lease.Names, relay.Asked())
		if loads {
			c.Execute(lease.LoadSchemas, relay.Asked())
		}
		if settles {
			c.Execute(lease.Settled, takesSettled)
		}
		c.Execute(lease.Recount, relay.Asked())
	})
	if s.refused = schema.IsDenial(err); s.refused {
		err = nil // the next look tells whether that is refused too
	}
	if others = c.takeLook(db, rows, err, sent); len(rows) == 2 && settled {
		row = rows[1]
		s.take(row)
	} else {
		s.since = plain.Now()
	}
	if loads {
		s.met, s.rereadAt = 0, s.since
	}
	return others, row
}

// schemasStay follows a late verification. It reports whether that has seen the schemas which the transaction saw.
func (c *Checker) schemasStay(db *schema.Database) bool {
	c.Line.Reads = "" // its own reads are counted too
	c.recount(db, true)
	return c.schemas.since < c.began && c.verifiedSince(c.schemas.since)
}

// verifyOpened verifies a transaction's proofs after its end, though some relation has changed meanwhile. The backend must have read only relations.
//
// What a statement has run of a relation cannot be dropped until its transaction lets go of that. So if something had come, run and gone,
// the backend would have forgotten the relation since. And what has not gone shows in its version.
func (c *Checker) verifyOpened(r *schema.Reader, ask catalog.Ask) bool {
	oids, names := []uint32{}, []string{}
	for _, v := range c.Reach.Verdicts {
		opened := v.Opened()
		if !opened.Whole && v.Proved() != 0 {
			return false
		}
		oids, names = append(oids, opened.OIDs...), append(names, opened.Names...)
	}
	if c.Reach.Unlocked() || c.Line.Resent > c.began || len(names) > 0 && (c.Reach.MayChangePath() || c.RolesAt > c.began) {
		return false
	}
	ended := plain.Now()
	if _, err := r.Refresh(ask, ended, slices.Clone(c.Reach.Verdicts)); err != nil || !c.verifiedSince(ended) {
		return false
	}
	c.Line.Reads = "" // its own reads are counted too
	rows, _ := c.ask(func() {
		c.Execute(lease.Unhindered, relay.Asked())
		c.Execute(lease.Untouched, relay.Asked(), jsonOf(oids), jsonOf(names))
	})
	return len(rows) > 0 && rows[0][0] == "t" && c.HasCounts()
}

func jsonOf(list any) string {
	text, _ := json.Marshal(list) // of numbers or strings
	return string(text)
}
