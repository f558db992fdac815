package session

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"pgcarpool/internal/auth"
	"pgcarpool/internal/backend"
	"pgcarpool/internal/dock"
	"pgcarpool/internal/merge"
	"pgcarpool/internal/notify"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/reach"
	"pgcarpool/internal/wire"
)

// session is one client. Its goroutine owns every field that does not say otherwise.
type session struct {
	// Fixed before other goroutines can see the session.
	m         *Manager
	ctx       context.Context
	client    *auth.Client
	socket    *dock.Conn // client.Raw
	merger    *merge.Client
	pid       uint32
	connected time.Time

	in       *wire.Reader
	*scratch      // nil while the session waits between requests
	armed    bool // a read deadline is set
	grown    bool // the read buffer may have outgrown its first size

	habit     habit
	docked    bool
	inserting *statement // while docked: of the request that the merge engine has

	idleSince    time.Time // kept only while the client has an idle-session timeout
	writeBounded time.Time // when the write deadline was set; zero if there is none
	unheard      unheard

	// Where the client is in the protocol.
	tx          byte // the last ReadyForQuery's status
	midPipeline bool // extended messages have gone to the backend since then
	skipping    bool // after an error, messages are dropped until Sync

	// State that follows the client from one backend to the next.
	environment
	statements statements
	sequences  sequences
	listener   *notify.Subscriber // nil until the first LISTEN
	catalog    *reach.Catalog
	forbidden  time.Time // when the server last refused to show it to this session

	// The backend, while there is one.
	lease  *pool.Lease
	link   *link
	pinned bool
	holds  holds // why it is pinned

	// Shared with other goroutines.
	published published
	aborted   atomic.Bool
	woken     atomic.Bool
	cancelled atomic.Bool // a cancel has come since the request began

	mu         sync.Mutex    // held for as long as a cancel is on its way to the server
	running    *backend.Conn // where a cancel goes
	cancelLost bool          // a cancel may yet reach that backend
	settingUp  bool          // its set-up is unanswered. Only the session writes this, under mu if running is set
	cancelOwed bool          // a cancel waits for that
	waitCtx    context.Context
	stopWait   context.CancelFunc
}

// scratch is the memory that a request needs. Idle sessions share it.
type scratch struct {
	out     []byte // whole messages for the client
	current request
	parse   wire.Parse
	bind    wire.Bind
	request merge.Request
	query   statement // the current simple Query; its text is borrowed
	offered bool      // the merge engine has seen this request
}

// Buffer sizes.
const (
	readBuffer = 1024     // holds a typical insert, and is all that an idle client keeps
	keptOutput = 16 << 10 // larger output buffers are not pooled
	chunk      = 32 << 10 // replies go to the client in pieces of about this size
)

func newSession(ctx context.Context, m *Manager, client *auth.Client) *session {
	s := &session{
		m: m, ctx: ctx, client: client, socket: client.Raw.(*dock.Conn), connected: time.Now(), tx: wire.TxIdle,
		in: wire.NewReader(client.Conn, readBuffer, m.cfg.maxMessage()),
	}
	s.merger = m.engine.NewClient(s.socket)
	s.takeScratch()
	return s
}

func (s *session) takeScratch() {
	if s.scratch == nil {
		s.scratch = s.m.scratch.Get().(*scratch)
	}
}

func (s *session) returnScratch() {
	if cap(s.out) > keptOutput {
		s.out = nil
	}
	s.m.scratch.Put(s.scratch)
	s.scratch = nil
}

// between reports whether the client is outside any transaction, so that its next request starts one.
func (s *session) between() bool { return s.tx == wire.TxIdle && !s.midPipeline && !s.skipping }

// run serves requests until the session must end, and returns why.
func (s *session) run() error {
	for {
		var err error
		if s.mayDock() {
			err = s.stayDocked()
		} else {
			err = s.serveNext()
		}
		if err != nil && s.aborted.Load() {
			return errReset
		}
		if errors.Is(err, errBackendLost) {
			err = s.reportLoss()
		}
		if err != nil {
			return err
		}
	}
}

// serveNext waits for the next message, and serves it or, if that can be answered locally, its whole request.
func (s *session) serveNext() error {
	if err := s.await(); err != nil {
		return err
	}
	if s.between() {
		// A pinned backend that has ended took the client's locks with it. No answer may hide that.
		if l := s.link; l != nil && (len(l.conn.R.Buffered()) > 0 || !l.conn.Alive()) {
			return s.receive()
		}
		s.beginRequest()
		if done, err := s.serveLocally(); done || err != nil {
			return err
		}
		s.habit = outOfHabit
	}
	return s.passMessage()
}

func (s *session) beginRequest() {
	s.offered, s.idleSince = false, time.Time{}
	if s.cancelled.Load() {
		s.cancelled.Store(false)
	}
}

// ready ends a request.
func (s *session) ready() error {
	if s.listener != nil && s.tx == wire.TxIdle {
		if err := s.takeNotifications(); err != nil {
			s.out = wire.AppendReadyForQuery(s.out, s.tx)
			return err
		}
	}
	s.midPipeline, s.skipping, s.offered = false, false, false
	s.out = wire.AppendReadyForQuery(s.out, s.tx)
	return s.sendReplies()
}

// summaryOf classifies a statement, once.
func (s *session) summaryOf(st *statement) *classify.Summary {
	if !st.classified {
		if st.summary == nil {
			st.summary = new(classify.Summary)
		}
		st.summary.Classify(st.sql, s.dialect)
		st.classified = true
	}
	return st.summary
}
