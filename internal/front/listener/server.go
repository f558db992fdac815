// Package listener accepts connections and hands each to whatever serves it: a
// session, the console, the relay for replication, or the registry of cancel keys.
//
// Call New, then Accept. To stop, call Drain and then Close, or Close alone to
// cut every connection.
package listener

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/contain"
	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/front/cancel"
	"github.com/pgcarpool/pgcarpool/internal/front/dock"
)

// acceptRetry is the pause after a failed accept, which would otherwise fail
// again at once while the machine is out of files or memory.
const acceptRetry = 50 * time.Millisecond

// loginGrace is how long a drain waits for logins under way. After a bare close, libpq would try no other host.
const loginGrace = 5 * time.Second

// keepAlive finds a vanished client in a minute, so that its transaction's
// locks and its backend are freed.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 30 * time.Second, Interval: 10 * time.Second, Count: 3}

// Handlers are what a Server needs of the rest of the node. All but Drain are
// called from many goroutines at once.
type Handlers struct {
	Admit   func(_ context.Context, _ net.Conn, balanced bool) (*auth.Client, *auth.CancelRequest, error)
	Cancel  func(context.Context, cancel.Key)
	Console func(context.Context, *auth.Client)
	Session func(context.Context, *auth.Client)
	// Replication reports whether the connection may be closed in order.
	Replication func(context.Context, *auth.Client) bool
	// Drain ends every session at its next idle moment, and waits for that.
	Drain func(context.Context) error
}

// Server is one node's listener for clients.
type Server struct {
	listeners []net.Listener
	dock      *dock.Dock
	handlers  Handlers
	metrics   metrics
	log       *slog.Logger

	logins, sessions *contain.Place

	cfg      atomic.Pointer[Config]
	sockets  quota        // every accepted connection
	clients  quota        // those that have a session
	entering atomic.Int64 // connections that have been neither handed on nor turned away
	draining atomic.Bool
	closed   atomic.Bool // no new session may start

	ctx                context.Context
	cut                context.CancelFunc // ends the handlers' context, and closes every socket
	accepting, running sync.WaitGroup
}

// New returns a server with no listener. The limit on open files must leave room for the given
// number of backends.
func New(cfg Config, backends int, h Handlers, reg prometheus.Registerer, log *slog.Logger) (*Server, error) {
	fit, err := ClientsThatFit(backends)
	if err != nil {
		return nil, err
	}
	s := &Server{handlers: h, log: log}
	if s.dock, err = dock.New(); err != nil {
		return nil, err
	}
	s.ctx, s.cut = context.WithCancel(context.Background())
	s.logins, s.sessions = contain.At("login", reg, log), contain.At("session", reg, log)
	s.metrics = newMetrics(reg, s)
	s.Reload(cfg, fit)
	return s, nil
}

// Accept takes connections in the background, until StopAccepting, Drain or Close. None of the four may overlap.
func (s *Server) Accept(listeners []net.Listener) {
	s.listeners = append(s.listeners, listeners...)
	for _, l := range listeners {
		s.accepting.Go(func() { s.accept(s.ctx, l) })
	}
}

// StopAccepting leaves the addresses to another process. Connected clients stay.
func (s *Server) StopAccepting() {
	for _, l := range s.listeners {
		l.Close()
	}
	s.listeners = nil
	s.accepting.Wait()
}

// Deserted reports whether no connection is open.
func (s *Server) Deserted() bool { return s.sockets.used.Load() == 0 }

// Clients returns how many count towards max-clients.
func (s *Server) Clients() int { return int(s.clients.used.Load()) }

// SetClientsElsewhere counts those of the node's other processes too.
func (s *Server) SetClientsElsewhere(n int) { s.clients.elsewhere.Store(int64(n)) }

// Reload applies new limits, of which fit is that of ClientsThatFit. Clients
// beyond a lowered limit stay connected.
func (s *Server) Reload(cfg Config, fit int) {
	limit := min(cfg.MaxClients, fit)
	if limit < cfg.MaxClients {
		s.log.Warn("the limit on open files allows fewer clients than max-clients", "clients", limit)
	}
	s.cfg.Store(&cfg)
	s.clients.limit.Store(int64(limit))
	s.sockets.limit.Store(max(int64(limit), s.clients.used.Load()) + spareSockets) // those above a lower limit stay
}

// Addrs returns the bound addresses.
func (s *Server) Addrs() (addrs []string) {
	for _, l := range s.listeners {
		addrs = append(addrs, l.Addr().String())
	}
	return addrs
}

// Ready returns why a balancer should not send new clients here, or nil.
func (s *Server) Ready() error {
	if s.draining.Load() {
		return errors.New("the node is shutting down")
	}
	return nil
}

func (s *Server) accept(ctx context.Context, l net.Listener) {
	for {
		raw, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.log.Error("cannot accept a connection", "error", err)
			time.Sleep(acceptRetry)
			continue
		}
		if s.logins.Run(func() { s.open(ctx, s.wrap(raw)) }) != nil {
			raw.Close()
		}
	}
}

func (s *Server) wrap(raw net.Conn) *dock.Conn {
	if local, ok := raw.(*net.UnixConn); ok {
		return s.dock.WrapUnix(local)
	}
	return s.dock.Wrap(raw.(*net.TCPConn))
}

// Drain stops taking clients and waits until those connected have been told to
// leave, each with nothing under way. It gives up when ctx or drain-timeout ends.
func (s *Server) Drain(ctx context.Context) error {
	cfg := s.cfg.Load()
	s.draining.Store(true)
	select {
	case <-time.After(cfg.DrainDelay):
	case <-ctx.Done():
	}
	return s.DrainNow(ctx)
}

// DrainNow is Drain without drain-delay, for a process that a balancer does not see.
func (s *Server) DrainNow(ctx context.Context) error {
	cfg := s.cfg.Load()
	s.closed.Store(true)
	unbind(s.listeners)
	ctx, stop := context.WithTimeoutCause(ctx, cfg.DrainTimeout, fmt.Errorf("drain-timeout of %s has passed", cfg.DrainTimeout))
	defer stop()
	grace, endGrace := context.WithTimeout(ctx, loginGrace)
	defer endGrace()
	if err := s.handlers.Drain(ctx); err != nil {
		return fmt.Errorf("drain ended with %d clients still busy: %w", s.clients.used.Load(), context.Cause(ctx))
	}
	for s.accepting.Wait(); s.entering.Load() > 0 && grace.Err() == nil; {
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}

// Close leaves sessions a moment to send their last replies, cuts the remaining
// connections, and waits for their handlers.
func (s *Server) Close() {
	s.closed.Store(true)
	unbind(s.listeners)
	s.accepting.Wait()
	grace, stop := context.WithTimeout(context.Background(), hangUpTimeout)
	defer stop()
	_ = s.handlers.Drain(grace) // whoever is left is cut off
	s.cut()
	s.running.Wait()
	s.dock.Close()
}
