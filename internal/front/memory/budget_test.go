package memory

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime/debug"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

const mib = 1 << 20

// newBudget has 6.25 MiB for large messages, and 2.5 for those of clients with a backend.
func newBudget() *Budget { return New(Config{MessageMB: 10}, nil, slog.New(slog.DiscardHandler)) }

// client is an account, and the far end of its connection.
type client struct {
	*Account
	far     net.Conn
	table   string
	aborted bool
}

// open returns a client that is a tenant of its own.
func open(t *testing.T, b *Budget, mode Mode) *client {
	return openAs(t, b, mode, fmt.Sprint(rand.Uint64()))
}

func openAs(t *testing.T, b *Budget, mode Mode, user string) *client {
	near, far := net.Pipe()
	c := &client{far: far}
	c.Account = b.Open(Tenant{User: user}, near, func() Mode { return mode }, func() string { return c.table }, func() {
		c.aborted = true
		near.Close()
		c.Close()
	})
	t.Cleanup(c.abort)
	return c
}

// request is a call of Hold.
type request chan error

func (c *client) request(n int) request {
	r := make(request, 1)
	go func() { r <- c.Hold(n) }()
	synctest.Wait()
	return r
}

func (r request) want(t *testing.T, granted bool, what string) {
	t.Helper()
	synctest.Wait()
	if got := len(r) > 0; got != granted {
		t.Fatalf("%s: granted is %v", what, got)
	} else if got {
		if err := <-r; err != nil {
			t.Fatalf("%s: %v", what, err)
		}
	}
}

func TestTurnsComeInOrderAndAnOversizedMessageGoesAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget()
		first, huge, last := open(t, b, Wait), open(t, b, Wait), open(t, b, Wait)
		first.request(mib).want(t, true, "the first")
		hugeTurn, lastTurn := huge.request(50*mib), last.request(mib)
		hugeTurn.want(t, false, "the huge one, beside another")
		lastTurn.want(t, false, "one that fits but came later")
		open(t, b, Wait).request(mediumBytes).want(t, true, "a medium one")
		open(t, b, Overdraw).request(10*mib).want(t, true, "a backend's holder")

		first.Close()
		hugeTurn.want(t, true, "the huge one, alone")
		lastTurn.want(t, false, "the last, beside the huge one")
		huge.request(0)
		lastTurn.want(t, true, "the last")
	})
}

func TestTenantWhoseRowsAreStuckLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget()
		first := openAs(t, b, Wait, "stuck")
		first.request(2*mib).want(t, true, "the first")
		openAs(t, b, Wait, "stuck").request(2*mib).want(t, true, "the second")
		third, fourth := openAs(t, b, Wait, "stuck").request(2*mib), openAs(t, b, Wait, "stuck").request(mib)
		third.want(t, false, "the third")
		for range 3 {
			other := openAs(t, b, Wait, "other")
			other.request(mib).want(t, true, "another tenant's")
			other.Close()
		}
		first.Close()
		third.want(t, true, "the third")
		fourth.want(t, false, "the fourth")
	})
}

func TestBacklogOfOneTableKeepsAnotherWaitingForTwoTurnsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget()
		var backlog []*client
		for range 100 {
			c := openAs(t, b, Wait, "app")
			c.request(mib)
			backlog = append(backlog, c)
		}
		other := openAs(t, b, Wait, "app")
		other.table = "other"
		turn := other.request(mib)
		backlog[0].Close()
		backlog[1].Close()
		turn.want(t, true, "another table's")
	})
}

func TestHoldersThatAllNeedMoreTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget()
		one, two := open(t, b, Wait), open(t, b, Wait)
		one.request(3*mib).want(t, true, "one")
		two.request(3*mib).want(t, true, "two")
		newcomer := open(t, b, Wait).request(mib)
		one.request(4*mib).want(t, true, "one's growth")
		growth := two.request(4 * mib)
		growth.want(t, false, "a second overdraft")
		one.request(5*mib).want(t, true, "one's further growth")
		one.request(0)
		growth.want(t, true, "two's growth")
		newcomer.want(t, true, "the newcomer")
	})
}

func TestBackendsHoldersTakeTurnsButNeverWaitLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget()
		quick := open(t, b, Overdraw)
		quick.request(2*mib).want(t, true, "the first")
		stuck, lockHolder := open(t, b, Overdraw).request(2*mib), open(t, b, Overdraw).request(2*mib)
		stuck.want(t, false, "the second, beside the first")
		open(t, b, Overdraw).request(mediumBytes).want(t, true, "a medium one")
		quick.request(0)
		stuck.want(t, true, "the second")
		lockHolder.want(t, false, "the third, beside the second")
		time.Sleep(2 * checkEvery)
		lockHolder.want(t, true, "the third, when the second does not finish")
		if want := 4*mib + mediumBytes; b.used() != want {
			t.Errorf("%d bytes are counted, want %d", b.used(), want)
		}
	})
}

func TestCloseEndsAWaitAndRefuseNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget()
		open(t, b, Wait).request(5*mib).want(t, true, "the holder")
		closed := open(t, b, Wait)
		wait, behind := closed.request(2*mib), open(t, b, Wait).request(mib)
		closed.Close()
		if err := <-wait; !errors.Is(err, net.ErrClosed) {
			t.Errorf("the closed account got %v", err)
		}
		behind.want(t, true, "the one behind it")
		if err := open(t, b, Refuse).Hold(mib); !errors.Is(err, ErrRefused) {
			t.Errorf("the mode Refuse gave %v", err)
		}
	})
}

func TestOnlyStalledHoldersAreEndedAndOnlyWhileOthersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget()
		silent, unreading, steady, busy := open(t, b, Wait), open(t, b, Wait), open(t, b, Wait), open(t, b, Wait)
		for _, c := range []*client{silent, unreading, steady, busy} {
			c.request(mib).want(t, true, "a holder")
		}
		go func() { _, _ = silent.Read(make([]byte, 1)) }()
		go func() { _, _ = unreading.Write(make([]byte, mib)) }()
		go func() { _, _ = steady.Write(make([]byte, 10*mib)) }()
		var reading sync.WaitGroup
		reading.Go(func() {
			for range 200 {
				time.Sleep(time.Second)
				_, _ = io.CopyN(io.Discard, steady.far, 10<<10)
			}
		})
		defer reading.Wait()
		time.Sleep(time.Minute)
		if silent.aborted || unreading.aborted {
			t.Fatal("a client was ended although nobody waited")
		}

		fits, never := open(t, b, Wait).request(4*mib), open(t, b, Wait).request(4*mib)
		time.Sleep(time.Minute)
		fits.want(t, true, "the first waiter")
		never.want(t, false, "the second waiter")
		if !silent.aborted || !unreading.aborted || steady.aborted || busy.aborted {
			t.Errorf("ended: silent %v, unreading %v, steady %v, busy %v", silent.aborted, unreading.aborted, steady.aborted, busy.aborted)
		}
	})
}

// A deadlock would fail synctest.Test.
func TestReadersOfMixedSizesAllFinishWithinTheBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largest = 2 * mib
		b := newBudget()
		var clients sync.WaitGroup
		for seed := range uint64(40) {
			c, random := openAs(t, b, Wait, fmt.Sprint(seed%3)), rand.New(rand.NewPCG(seed, 0))
			bodies := make([][]byte, 10)
			for i := range bodies {
				bodies[i] = bytes.Repeat([]byte{byte(random.Uint())}, random.IntN(largest>>random.IntN(10)))
			}
			clients.Go(func() {
				for _, body := range bodies {
					_, _ = c.far.Write(wire.Append(nil, wire.MsgBind, body))
				}
				c.far.Close()
			})
			clients.Go(func() {
				in := wire.NewReader(c, 1024, largest)
				in.Meter(c.Hold)
				for i, want := range bodies {
					if i%2 == 0 {
						_, _, _ = in.PeekAt(wire.HeaderLen + len(want))
					}
					if _, got, err := in.Next(); err != nil || !bytes.Equal(got, want) {
						t.Errorf("client %d, message %d: %d bytes of %d, %v", seed, i, len(got), len(want), err)
					}
					b.mu.Lock()
					if used := b.used(); used > 10*mib+2*3*largest {
						t.Errorf("%d bytes are held", used)
					}
					b.mu.Unlock()
					time.Sleep(time.Millisecond)
				}
				_, _, _ = in.Next()
			})
		}
		clients.Wait()
		if used := b.used(); used != 0 || len(b.large.tenants)+b.large.turns.Len() > 0 {
			t.Errorf("idle readers hold %d bytes, and these are left: %+v", used, b.large)
		}
	})
}

func TestDefaultFollowsTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for limit, want := range map[int64]int{512 * mib: 64 * mib, 1 << 40: defaultBytes} {
		debug.SetMemoryLimit(limit)
		if got := (Config{}).bytes(); got != want {
			t.Errorf("under a limit of %d: %d bytes, want %d", limit, got, want)
		}
	}
}
