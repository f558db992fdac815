package auth

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// PostgreSQL's own limits on a response, in bytes. A password may be a long token.
const (
	maxSASL     = 1024
	maxPassword = 65535
)

// ask sends a request and returns the body of the response.
func (a *attempt) ask(request pgproto3.BackendMessage, limit int64) ([]byte, error) {
	if err := a.send(request); err != nil {
		return nil, err
	}
	head := make([]byte, wire.HeaderLen)
	if _, err := io.ReadFull(a.conn, head); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(head[1:])) - 4
	switch {
	case head[0] == wire.MsgTerminate:
		return nil, io.EOF
	case head[0] != wire.MsgPassword:
		return nil, violation("expected a password response")
	case size < 0 || size > limit:
		return nil, violation("invalid length of password response")
	}
	body := make([]byte, size)
	_, err := io.ReadFull(a.conn, body)
	return body, err
}

func (a *attempt) askString(request pgproto3.BackendMessage) (string, error) {
	body, err := a.ask(request, maxPassword)
	if err != nil {
		return "", err
	}
	text, err := wire.DecodeString(body)
	if err != nil {
		return "", violation("invalid password packet size")
	}
	return string(text), nil
}

func (a *attempt) cleartext() (backend.Secret, error) {
	text, err := a.askString(&pgproto3.AuthenticationCleartextPassword{})
	if err == nil && text == "" {
		err = password.ErrWrong
	}
	return password.FromText(text), err
}

func (a *attempt) md5(verifier password.Verifier) (backend.Secret, error) {
	var request pgproto3.AuthenticationMD5Password
	rand.Read(request.Salt[:])
	response, err := a.askString(&request)
	if err != nil {
		return backend.Secret{}, err
	}
	return verifier.CheckMD5(request.Salt[:], response)
}

func (a *attempt) scram(verifier password.Verifier) (none backend.Secret, err error) {
	server := password.Server{Verifier: verifier}
	if a.origin.encrypted {
		server.Binding = a.policy.binding
	}
	body, err := a.ask(&pgproto3.AuthenticationSASL{AuthMechanisms: server.Mechanisms()}, maxSASL)
	if err != nil {
		return none, err
	}
	var first pgproto3.SASLInitialResponse
	if first.Decode(body) != nil {
		return none, scramFailure(password.ErrMalformed)
	}
	challenge, err := server.Challenge(first.AuthMechanism, first.Data)
	if err != nil {
		return none, scramFailure(err)
	}
	if body, err = a.ask(&pgproto3.AuthenticationSASLContinue{Data: challenge}, maxSASL); err != nil {
		return none, err
	}
	secret, outcome, err := server.Check(body)
	if err != nil {
		return none, scramFailure(err)
	}
	a.queue(&pgproto3.AuthenticationSASLFinal{Data: outcome})
	return secret, nil
}

func scramFailure(err error) error {
	switch {
	case errors.Is(err, password.ErrWrong):
		return err
	case errors.Is(err, password.ErrBinding):
		return wire.Fatalf("28000", "%v", err)
	}
	return violation(err.Error())
}
