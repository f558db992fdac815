package schema

import (
	"errors"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

func TestLendingFollowsTheDatabase(t *testing.T) {
	var (
		d       Database
		row     = []string{"1", "1", "f"}
		failure error
		asked   int
	)
	ask := func(string, ...string) ([][]string, error) {
		asked++
		return [][]string{row}, failure
	}
	expect := func(when string, lends bool, asks int) {
		t.Helper()
		asked = 0
		if got := d.MayLend(func() catalog.Ask { return ask }); got != lends || asked != asks {
			t.Fatalf("%s: MayLend is %t after %d queries", when, got, asked)
		}
	}
	elapse := func() { d.lending.barredUntil.Store(0) }

	expect("at first", true, 1)
	expect("again", true, 0)

	d.NoteChurn()
	elapse()
	row = []string{"2", "1", "f"}
	expect("while functions change", false, 1)
	elapse()
	row = []string{"2", "2", "f"}
	expect("once only tables do", true, 1)

	if row = []string{"3", "2", "t"}; d.LacksResets(ask) {
		t.Fatal("a reset was missed")
	}
	elapse()
	row = []string{"3", "2", ""}
	expect("while that code stays", false, 1)
	elapse()
	row, failure = []string{"4", "2", "f"}, errors.New("lost")
	expect("without an answer", false, 1)
	elapse()
	failure = nil
	expect("once it has gone", true, 1)

	d.NoteStatement(&plain.Verdict{State: plain.State{Kinds: plain.MayReset}, Domains: []uint32{catalog.FirstUserOID}})
	elapse()
	expect("behind a domain that may reset", true, 1)
}
