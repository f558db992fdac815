// Package statements carries a client's prepared statements from one of its backends to the next.
//
// A client's Parse goes to its backend under the client's own name, and is closed when the lease ends. In a later lease Give parses
// the statement again when it is first needed, unless the backend keeps a copy. Note follows what each statement means for the
// others, and Take reads back what a transaction has made. Each use passes the gate in meaning.go.
//
// The client's table changes as each message is queued, so that later messages of a pipeline see the change, and Undo takes that
// back if the server fails or skips the message. Errors are those of relay.Line: relay.ErrSkipped says that the request has failed.
package statements

import (
	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/environ"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/sequences"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/options"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
	"github.com/pgcarpool/pgcarpool/internal/session/share"
)

// Catalog is what the node knows of the definitions in a client's database.
type Catalog interface {
	Verdict(st *prepared.Statement) *plain.Verdict
	Path() []string // all schemas that the client may search
	Closed() bool   // the server will not show it to the client
	// Aside returns a way to read it on another backend, and whether one is free.
	Aside() (ask catalog.Ask, free bool)
}

// Client is what outlasts a lease.
type Client struct {
	prepared.Statements
	HadTemporary bool // a connection of its own would have a temporary schema
	// SpoilsRetries says that its driver serializes a statement's values a second time when it prepares that again, as postgres.js does.
	// So only an error that a server would give may make it do that.
	SpoilsRetries bool

	Env     *environ.Env
	Catalog Catalog
	Config  *options.Config

	carrier *Carrier // nil without a backend
	names   names
}

// Summary classifies a statement, once.
func (c *Client) Summary(st *prepared.Statement) *classify.Summary {
	if !st.Classified {
		st.Classify(c.Env.Dialect)
	}
	return st.Summary
}

// New returns a statement that is read now, and is not yet stored.
func (c *Client) New(p *wire.Parse) *prepared.Statement { return c.Create(p, c.Reading()) }

// RoomFor returns an error if the client may not keep one more named statement of this size.
func (c *Client) RoomFor(size int) *wire.Error {
	cfg := c.Config
	if len(c.Named) < cfg.MaxStatements && c.Size()+size <= cfg.MaxMessage() {
		return nil
	}
	e := wire.Errorf("54000", "a client may keep %d prepared statements, of %d MiB in all", cfg.MaxStatements, cfg.MaxMessageMB)
	e.Hint = "Close some, or raise pgcarpool's max-client-statements or max-message-mb."
	return e
}

// DiscardPlans follows the client's DISCARD, after which each statement finds its names anew.
func (c *Client) DiscardPlans() {
	for _, st := range c.Named {
		st.Kept, st.Beside = 0, nil
	}
	if st := c.Get(nil); st != nil {
		st.Kept, st.Beside = 0, nil
	}
}

// Carrier stays with one backend.
type Carrier struct {
	Line      *relay.Line
	Reach     *reach.Set
	Flight    *flight.Request
	Residue   *residue.Statements
	Sequences *sequences.Carrier
	Work      *Work
	Request   *Request
	Withdraw  func() // closes the statements that are not the client's
	Sharer    *share.Sharer

	client *Client
	holder carry.Leaseholder
}

// Attach gives the backend to a client.
func (c *Carrier) Attach(client *Client, holder carry.Leaseholder) {
	c.client, c.holder, client.carrier = client, holder, c
}

// Detach takes it away again. The client then has no temporary object.
func (c *Carrier) Detach() {
	client := c.client
	if client.Temporaries = nil; client.HadTemporary {
		client.Temporaries = prepared.NoTemporaries
	}
	client.Leave()
	c.client, c.holder, client.carrier = nil, nil, nil
}

// Work is what a Carrier knows of the present transaction. Its owner zeroes it when the client's state has been saved.
type Work struct {
	Adjusted   bool // a statement may have changed how literals are read
	Unfollowed bool // PREPARE may have made a statement that the Client lacks

	portal  *prepared.Statement                   // of the unnamed portal
	portals map[classify.Name]*prepared.Statement // named portals whose statements are followed
	lent    []classify.Name                       // the statements that PREPARE has made on the backend

	changedTemporaries bool // a statement may have, and so may the transaction's end
}

// Untaken returns what must outlast a transaction whose state could not be read.
func (w *Work) Untaken() Work { return Work{lent: w.lent} }

// HasLent reports whether PREPARE has made a statement on the backend that Take has not closed.
func (w *Work) HasLent() bool { return len(w.lent) > 0 }

// Request is what a Carrier knows of the messages since the last ReadyForQuery. Its owner zeroes it then.
type Request struct {
	Recovers bool // they end the failed state of a block
	Ended    bool // their last Execute has ended its transaction, so that a Sync would commit nothing of the client's
	Halved   bool // the Query's first statement was sent alone, and they are the rest

	binding *wire.Bind   // the client's, while its statement is being given
	locks   bool         // a Parse of the client's holds its tables until the Sync
	parsing parsingState // how far Env.Parsing has kept up with them

	inferred map[*prepared.Statement][]uint32 // see inferAgain

	// What is added ahead of the Query's EXECUTE commands, by their places.
	inText   map[int]string // the PREPARE of what they execute
	renewals map[int]string // or else what tells its calls which values the backend lacks

	temporaries *prepared.Temporaries // what the client has once the statement last noted has run, if that may change it
	limited     bool                  // the last Execute may be of a write and has a row limit, and the client has parsed nothing since
	suspended   bool                  // the last that has been answered has reached its limit
}

// Note takes a statement that has been accounted for, and is about to run.
func (c *Carrier) Note(text *classify.Summary, v *plain.Verdict) {
	if Adjusts(v) {
		c.noteHorizon(c.askIfFree)
	}
	if Adjusts(v) || c.Work.Adjusted && ends(text) {
		c.Work.Adjusted, c.Request.parsing = true, parsingStale
	}
}

// ends reports whether a text may end a transaction or a savepoint.
func ends(text *classify.Summary) bool {
	return text.Has(classify.Commit, classify.Rollback, classify.RollbackTo)
}

// Refuses reports whether the server will refuse all that is sent now, as part of a failed block.
func (c *Carrier) Refuses() bool { return c.Line.Txn.Failed() && !c.Request.Recovers }

// MayRunApart reports whether a Sync of the node's own would end nothing that the client has begun.
func (c *Carrier) MayRunApart() bool { return c.Line.Txn.Idle() && !c.Line.Bound && !c.Request.locks }

// ask runs a query ahead of the client's statement, which fails if the query does.
func (c *Carrier) ask(sql string, apart bool) ([][]string, error) {
	return c.Line.Ask(relay.Query{SQL: sql, Place: relay.Ahead(apart)})
}

// refuse fails the request.
func (c *Carrier) refuse(e *wire.Error) error {
	c.Line.Fail(e)
	return c.Line.CatchUp()
}

func (c *Carrier) summary(st *prepared.Statement) *classify.Summary { return c.client.Summary(st) }

func (c *Carrier) verdict(st *prepared.Statement) *plain.Verdict { return c.client.Catalog.Verdict(st) }

func (c *Carrier) dialect() sqltext.Dialect { return c.client.Env.Dialect }

// Rewrites classifies a statement, and reports whether each use of it needs a text of its own.
func (c *Carrier) Rewrites(st *prepared.Statement) bool {
	return c.Sequences.Values.Rewrites(c.summary(st))
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}
