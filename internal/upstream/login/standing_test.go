package login_test

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

func at(second int64) time.Time { return time.Unix(second, 0) }

var older, newer = login.Client{Secret: password.FromText("first")}, login.Client{Secret: password.FromText("second")}

// rotated has backends that were opened at 1 with the older secret, and at 5 with the newer.
func rotated() *login.Standing {
	var s login.Standing
	s.Accept(older.Secret, at(1))
	s.Join(older, at(2))
	s.Accept(newer.Secret, at(5))
	s.Require(newer.Secret)
	s.Join(newer, at(6))
	return &s
}

func expectFallen(t *testing.T, s *login.Standing, c login.Client, oldest int64, want bool) {
	t.Helper()
	if got := s.Fallen(c, at(oldest)); got != want || want && !s.AnyFallen(at(oldest)) {
		t.Errorf("with the oldest backend from %d: fallen is %t, want %t", oldest, got, want)
	}
}

func TestOlderSecretNeedsABackendFromBeforeTheChange(t *testing.T) {
	s := rotated()
	expectFallen(t, s, older, 1, false)
	expectFallen(t, s, older, 5, true)
	expectFallen(t, s, newer, 100, false)
	if s.Leave(older); s.AnyFallen(at(5)) || s.AtRisk() {
		t.Error("a client that has left still counts")
	}
}

func TestHandOverReachesOnlyBackendsThatWereOpenByThen(t *testing.T) {
	s := rotated()
	s.HandOver(at(1), at(5), at(4))
	expectFallen(t, s, older, 5, true)
	s.HandOver(at(1), at(5), at(7))
	expectFallen(t, s, older, 5, false)
	expectFallen(t, s, older, 8, true)
}

func TestHandOverRevivesNoFallenSecret(t *testing.T) {
	s := rotated()
	s.HandOver(at(5), at(6), at(9))
	expectFallen(t, s, older, 6, true)
}

func TestJudgeStandsInForTheServer(t *testing.T) {
	var s login.Standing
	for _, c := range []login.Client{older, newer, {}} {
		s.Join(c, at(1))
	}
	s.Judge(func(backend.Secret) bool { return true }, at(3))
	s.Judge(func(secret backend.Secret) bool { return secret == newer.Secret }, at(8))
	expectFallen(t, &s, older, 2, false)
	expectFallen(t, &s, older, 7, true)
	expectFallen(t, &s, newer, 9, false)
	expectFallen(t, &s, login.Client{}, 9, false)
}

func TestLiftedReadOnlyDefaultIsLikeAnOlderSecret(t *testing.T) {
	var s login.Standing
	reader := login.Client{ReadOnly: true}
	s.NoteDefault(true, at(1))
	s.Join(reader, at(2))
	expectFallen(t, &s, reader, 3, false)
	s.NoteDefault(false, at(5))
	expectFallen(t, &s, reader, 1, false)
	expectFallen(t, &s, reader, 5, true)
	expectFallen(t, &s, login.Client{}, 5, false)
}
