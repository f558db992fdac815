package cancel

import (
	"context"
	"testing"
)

type fakeDirectory struct {
	peers    []string
	hidden   []string // until a search
	searches int
}

func (d *fakeDirectory) Peers(int) []string { return d.peers }

func (d *fakeDirectory) FindPeers(context.Context) error {
	d.peers, d.searches = d.hidden, d.searches+1
	return nil
}

func TestOnlyAnUnusedDrawnNumberChanges(t *testing.T) {
	drawn, given, used := newRegistry(0, nil), newRegistry(9, nil), newRegistry(0, nil)
	used.Register(0, nil)
	for _, r := range []*Registry{drawn, given, used, newRegistry(0, map[int]string{2: "a:1"})} {
		want, free := r.NodeID(), r.NodeID()%maxNodeID+1
		var taken []int
		for id := 1; id <= maxNodeID; id++ {
			if id != free {
				taken = append(taken, id)
			}
		}
		if r == drawn {
			want = free
		}
		if r.Avoid(taken); r.NodeID() != want {
			t.Errorf("%+v: the number is %d, want %d", r.cfg, r.NodeID(), want)
		}
	}
}

func TestRequestReachesANamesake(t *testing.T) {
	entrance, other, owner := newRegistry(5, nil), newRegistry(5, nil), newRegistry(5, nil)
	d := new(fakeDirectory)
	for _, r := range []*Registry{other, owner} {
		l := listen(t)
		go serve(t, l, r)
		d.peers = append(d.peers, l.Addr().String())
	}
	entrance.Consult(d)
	key, _ := owner.Register(0, func() {})
	entrance.Cancel(t.Context(), key)
	wantOutcome(t, owner, "delivered", 1)
	wantOutcome(t, other, "unknown_key", 1)
}

func TestOnlyAnUnknownNumberIsSearchedFor(t *testing.T) {
	entrance, owner, l := newRegistry(1, nil), newRegistry(2, nil), listen(t)
	go serve(t, l, owner)
	d := &fakeDirectory{hidden: []string{l.Addr().String()}}
	entrance.Consult(d)
	key, _ := owner.Register(0, func() {})
	for _, k := range []Key{{PID: 1234}, key, key} {
		entrance.Cancel(t.Context(), k)
	}
	if wantOutcome(t, owner, "delivered", 2); d.searches != 1 {
		t.Errorf("%d searches, want 1", d.searches)
	}
}
