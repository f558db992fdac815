package schema

import (
	"errors"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

func TestLendingWaitsUntilFunctionsAreLeftAlone(t *testing.T) {
	var (
		d       Database
		version = "1"
		failure error
		asked   int
	)
	ask := func(string, ...string) ([][]string, error) {
		asked++
		return [][]string{{version}}, failure
	}
	expect := func(when string, quiet bool, asks int) {
		t.Helper()
		asked = 0
		if got := d.AreFunctionsQuiet(func() catalog.Ask { return ask }); got != quiet || asked != asks {
			t.Fatalf("%s: %t after %d queries", when, got, asked)
		}
	}
	elapse := func() { d.lending.churn.Load().at -= quietFor }

	expect("at first", true, 0)
	d.NoteChurn(ask)
	expect("behind a refusal", false, 0)
	elapse()
	version = "2"
	expect("while functions change", false, 1)
	elapse()
	failure = errors.New("lost")
	expect("without an answer", false, 1)
	elapse()
	failure = nil
	expect("with nothing to compare", false, 1)
	elapse()
	expect("once they are left alone", true, 1)
	expect("again", true, 0)
}
