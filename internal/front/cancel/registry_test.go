package cancel

import (
	"cmp"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
)

func newRegistry(id int, peers map[int]string) *Registry {
	return New(Config{NodeID: id, Peers: peers}, prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
}

func listen(t *testing.T) net.Listener {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// serve hands r the cancel requests that arrive on l.
func serve(t *testing.T, l net.Listener, r *Registry) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			msg, _ := pgproto3.NewBackend(conn, conn).ReceiveStartupMessage()
			if request, ok := msg.(*pgproto3.CancelRequest); ok {
				r.Cancel(t.Context(), Key{request.ProcessID, request.SecretKey})
			}
		}()
	}
}

func wantOutcome(t *testing.T, r *Registry, outcome string, want float64) {
	t.Helper()
	if got := testutil.ToFloat64(r.requests.WithLabelValues(outcome)); got != want {
		t.Errorf("%s requests: got %v, want %v", outcome, got, want)
	}
}

func TestOnlyTheRightKeyCancels(t *testing.T) {
	for minor, size := range map[int]int{0: 4, 2: 32} {
		r := newRegistry(7, nil)
		var mine, theirs int
		key, release := r.Register(minor, func() { mine++ })
		other, _ := r.Register(minor, func() { theirs++ })
		if len(key.Secret) != size {
			t.Errorf("protocol 3.%d: secret of %d bytes, want %d", minor, len(key.Secret), size)
		}

		flipped := slices.Clone(key.Secret)
		flipped[size-1] ^= 1
		for _, wrong := range []Key{{key.PID, flipped}, {key.PID, key.Secret[:size-1]}, {key.PID, nil}, {other.PID, key.Secret}} {
			r.Cancel(t.Context(), wrong)
		}
		r.Cancel(t.Context(), key)
		release()
		r.Cancel(t.Context(), key)

		if mine != 1 || theirs != 0 {
			t.Errorf("protocol 3.%d: cancelled the client %d times and another %d times", minor, mine, theirs)
		}
		wantOutcome(t, r, "unknown_key", 5)
	}
}

func TestProcessIDsAreDistinctAndNeverABackends(t *testing.T) {
	for _, id := range []int{0, 1, maxNodeID} {
		r := newRegistry(id, nil)
		seen := map[uint32]bool{}
		for range 50_000 {
			key, _ := r.Register(0, nil)
			if seen[key.PID] || key.PID < 1<<22 || key.PID >= forwarded || key.node() != cmp.Or(id, r.NodeID()) {
				t.Fatalf("node %d issued process ID %#x (seen before: %v)", id, key.PID, seen[key.PID])
			}
			seen[key.PID] = true
		}
	}
}

func TestRequestReachesTheKeysNode(t *testing.T) {
	l := listen(t)
	peers := map[int]string{2: l.Addr().String()}
	entrance, owner := newRegistry(1, peers), newRegistry(2, peers)
	go serve(t, l, owner)

	for _, minor := range []int{0, 2} {
		var cancelled atomic.Bool
		key, _ := owner.Register(minor, func() { cancelled.Store(true) })
		entrance.Cancel(t.Context(), key)
		if !cancelled.Load() {
			t.Errorf("protocol 3.%d: Cancel returned before the client was cancelled", minor)
		}
	}
	wantOutcome(t, entrance, "forwarded", 2)
}

func TestWrongPeerListDoesNotLoop(t *testing.T) {
	l := listen(t)
	r := newRegistry(1, map[int]string{2: l.Addr().String()})
	go serve(t, l, r)

	key, _ := newRegistry(2, nil).Register(0, nil)
	r.Cancel(t.Context(), key)
	wantOutcome(t, r, "forwarded", 1)
	wantOutcome(t, r, "unknown_node", 1)
}

func TestDeadPeerIsCounted(t *testing.T) {
	l := listen(t)
	r := newRegistry(1, map[int]string{2: l.Addr().String()})
	l.Close()

	key, _ := newRegistry(2, nil).Register(0, nil)
	r.Cancel(t.Context(), key)
	wantOutcome(t, r, "forward_failed", 1)
}

func TestValidate(t *testing.T) {
	for _, bad := range []Config{{NodeID: -1}, {Advertise: "a:1"}, {NodeID: 256}, {NodeID: 1, Peers: map[int]string{0: "a:1"}}, {NodeID: 1, Peers: map[int]string{2: "a"}}} {
		if bad.Validate() == nil {
			t.Errorf("%v was accepted", bad)
		}
	}
	if err := (Config{NodeID: 255, Peers: map[int]string{1: "[::1]:6432"}}).Validate(); err != nil {
		t.Error(err)
	}
}
