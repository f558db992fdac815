package password

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
)

// pencil is the verifier of RFC 7677's example.
var pencil = ParseVerifier("SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY=:wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU=")

// exchange runs both ends, and returns the secret that the server recovered.
func exchange(server *Server, secret Secret, offered []string, binding []byte) (Secret, error) {
	client, err := NewClient(secret, offered, binding)
	if err != nil {
		return Secret{}, err
	}
	challenge, err := server.Challenge(client.Mechanism, client.First())
	if err != nil {
		return Secret{}, err
	}
	proof, err := client.Final(challenge)
	if err != nil {
		return Secret{}, err
	}
	recovered, outcome, err := server.Check(proof)
	if err != nil {
		return Secret{}, err
	}
	return recovered, client.Check(outcome)
}

func TestExchange(t *testing.T) {
	ours, theirs, both := []byte("our certificate"), []byte("another"), []string{SCRAMPlus, SCRAM}
	keys, err := exchange(&Server{Verifier: pencil}, FromText("pencil"), nil, nil)
	if err != nil || keys.form != formSCRAM {
		t.Fatalf("got form %d, %v", keys.form, err)
	}
	for name, c := range map[string]struct {
		server  Server
		secret  Secret
		offered []string
		binding []byte
		want    error
	}{
		"recovered keys":      {Server{Verifier: pencil}, keys, nil, nil, nil},
		"SASLprep":            {Server{Verifier: pencil}, FromText("pen\u00adcil"), nil, nil, nil},
		"bound":               {Server{Verifier: pencil, Binding: ours}, keys, both, ours, nil},
		"client cannot bind":  {Server{Verifier: pencil, Binding: ours}, keys, both, nil, nil},
		"server cannot bind":  {Server{Verifier: pencil}, keys, nil, ours, nil},
		"another certificate": {Server{Verifier: pencil, Binding: ours}, keys, both, theirs, ErrBinding},
		"offer removed":       {Server{Verifier: pencil, Binding: ours}, keys, nil, ours, ErrBinding},
		"wrong password":      {Server{Verifier: pencil}, FromText("pen"), nil, nil, ErrWrong},
		"decoy":               {Server{Verifier: Decoy(ours, "user", 0)}, keys, nil, nil, ErrWrong},
		"no secret":           {Server{Verifier: pencil}, Secret{}, nil, nil, ErrUnfit},
	} {
		if _, err := exchange(&c.server, c.secret, c.offered, c.binding); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestServerMustKnowThePassword(t *testing.T) {
	impostor := pencil
	impostor.serverKey = digest(nil)
	if _, err := exchange(&Server{Verifier: impostor}, FromText("pencil"), nil, nil); err == nil {
		t.Error("a wrong server signature passed")
	}
}

func TestMD5(t *testing.T) {
	verifier, salt := ParseVerifier(md5Prefix+hexMD5("pencil"+"user")), []byte("salt")
	response, _ := FromText("pencil").MD5Response("user", salt)
	hash, err := verifier.CheckMD5(salt, response)
	if again, _ := hash.MD5Response("user", salt); err != nil || again != response {
		t.Errorf("the recovered hash answers %q, %v; want %q", again, err, response)
	}
	for _, v := range []Verifier{verifier, pencil, {}} {
		for _, wrong := range []string{"", response} {
			if _, err := v.CheckMD5([]byte("else"), wrong); !errors.Is(err, ErrWrong) {
				t.Errorf("response %q gave %v", wrong, err)
			}
		}
	}
}

func TestUnknownVerifiersMatchNothing(t *testing.T) {
	for _, stored := range []string{"", "pencil", "md5abc", "SCRAM-SHA-256$4096:c2FsdA==$c2hvcnQ=:c2hvcnQ="} {
		if v := ParseVerifier(stored); v.IsMD5() || v.IsSCRAM() {
			t.Errorf("%q was accepted", stored)
		}
	}
}

func TestSecretsDoNotPrint(t *testing.T) {
	var out strings.Builder
	login := struct{ Secret Secret }{FromText("pencil")}
	fmt.Fprintf(&out, "%v %+[1]v %#[1]v", login)
	slog.New(slog.NewJSONHandler(&out, nil)).Info("", "login", login)
	if strings.Contains(out.String(), "pencil") {
		t.Error(out.String())
	}
}

func FuzzServer(f *testing.F) {
	f.Add(SCRAM, "n,,n=,r=abc", "c=biws,r=", ",p="+encode(digest(nil)))
	f.Fuzz(func(t *testing.T, mechanism, first, beforeNonce, afterNonce string) {
		server := Server{Verifier: pencil}
		if _, err := server.Challenge(mechanism, []byte(first)); err != nil {
			return
		}
		if _, _, err := server.Check([]byte(beforeNonce + server.nonce + afterNonce)); err == nil {
			t.Error("admitted without the password")
		}
	})
}
