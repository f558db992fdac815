package backend

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/transport"
)

// A backend that is running or waiting for a lock looks at its socket only by this timer.
var socketCheck = map[string]string{settings.ConnectionCheck: "1s"}

// startupParams returns those of any backend. They are what RESET returns to, so no client undoes them by accident.
func startupParams(t *target, login Login, further settings.Set, silence time.Duration) map[string]string {
	params := maps.Collect(further.All())
	maps.Copy(params, transport.SilenceParams(silence))
	maps.Copy(params, socketCheck)
	if t.standby { // a backend tells of a promotion only after its next statement
		params[ReadOnlyDefault] = "on"
	}
	for name, value := range t.params {
		delete(params, settings.FoldName(name))
		params[name] = value
	}
	params = login.Startup.Over(params)
	params["user"], params["database"] = login.User, login.Database
	return params
}

// MaxStartup is PostgreSQL's limit on a startup message, in bytes.
const MaxStartup = 10000

// logIn runs the startup exchange up to the first ReadyForQuery.
func (c *Conn) logIn(t *target, login Login, params map[string]string) error {
	size := 5 // the protocol's version, and the terminator
	for name, value := range params {
		size += len(name) + len(value) + 2
	}
	if size > MaxStartup { // the server would hang up without a word
		return &Refusal{Err: wire.Fatalf("54000", "the startup parameters leave no room for the proxy's own; shorten them by %d bytes", size-MaxStartup), Late: true}
	}
	c.Startup = login.Startup
	err := c.send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: params})
	if err == nil {
		err = c.authenticate(login, t.channelBinding)
	}
	authenticated := err == nil
	if authenticated {
		err = c.awaitReady()
	}
	if errors.Is(err, password.ErrUnfit) {
		return &Refusal{Err: errUnfit(login), Method: c.Method, Unfit: true}
	}
	// Class 57 is a server that is starting or stopping, class 08 one that cannot speak to us. A login trigger may raise either.
	if e, ok := errors.AsType[*wire.Error](err); ok && (e.Class() != "57" && e.Class() != "08" || e.Where != "" && e.Field(wire.FieldRoutine) != "ProcessInterrupts") {
		return &Refusal{Err: e, Method: c.Method, Late: authenticated}
	}
	return err
}

// Bars reports whether the server keeps the login out, as opposed to being unable to take it now.
func (r *Refusal) Bars() bool { return r.Err.Class() == "28" || r.Err.Code == "42501" }

// errUnfit says why a login was given up before any password was sent.
func errUnfit(login Login) *wire.Error {
	e := wire.Fatalf("28P01", `password authentication failed for user "%s"`, login.User)
	e.Detail = "The proxy has no password for this role in the form that the database asks for."
	return e
}

var errUnbound = errors.New("channel_binding=require, but the server offers no channel binding")

func (c *Conn) authenticate(login Login, channelBinding string) error {
	code, data, err := c.nextRequest()
	if err != nil {
		return err
	}
	if channelBinding == "require" && code != pgproto3.AuthTypeSASL {
		return errUnbound
	}
	var response string
	switch code {
	case pgproto3.AuthTypeOk:
		c.Method = Trust
		return nil
	case pgproto3.AuthTypeSASL:
		c.Method = SCRAM
		return c.scram(login.Secret, strings.Split(string(data), "\x00"), channelBinding)
	case pgproto3.AuthTypeCleartextPassword:
		c.Method = Cleartext
		response, err = login.Secret.Text()
	case pgproto3.AuthTypeMD5Password:
		c.Method = MD5
		response, err = login.Secret.MD5Response(login.User, data)
	default:
		err = wire.Fatalf("28000", "the database asks for an authentication method that the proxy does not support (%d)", code)
	}
	if err != nil {
		return err
	}
	_, err = c.exchange(&pgproto3.PasswordMessage{Password: response}, pgproto3.AuthTypeOk)
	return err
}

func (c *Conn) scram(secret Secret, offered []string, channelBinding string) error {
	var binding []byte
	if encrypted, ok := c.stream.(*tls.Conn); ok && channelBinding != "disable" {
		binding = password.Binding(encrypted.ConnectionState().PeerCertificates[0])
	}
	client, err := password.NewClient(secret, offered, binding)
	if err != nil {
		return err
	}
	if channelBinding == "require" && client.Mechanism != password.SCRAMPlus {
		return errUnbound
	}
	challenge, err := c.exchange(&pgproto3.SASLInitialResponse{AuthMechanism: client.Mechanism, Data: client.First()}, pgproto3.AuthTypeSASLContinue)
	if err != nil {
		return err
	}
	proof, err := client.Final(challenge)
	if err != nil {
		return err
	}
	outcome, err := c.exchange(&pgproto3.SASLResponse{Data: proof}, pgproto3.AuthTypeSASLFinal)
	if err != nil {
		return err
	}
	if err := client.Check(outcome); err != nil {
		return err
	}
	_, err = c.expectRequest(pgproto3.AuthTypeOk)
	return err
}

func (c *Conn) exchange(message pgproto3.FrontendMessage, want uint32) ([]byte, error) {
	if err := c.send(message); err != nil {
		return nil, err
	}
	return c.expectRequest(want)
}

func (c *Conn) expectRequest(want uint32) ([]byte, error) {
	code, data, err := c.nextRequest()
	if err == nil && code != want {
		err = fmt.Errorf("unexpected authentication request %d", code)
	}
	return data, err
}

// nextRequest reads an Authentication message.
func (c *Conn) nextRequest() (code uint32, data []byte, err error) {
	for {
		typ, body, err := c.Next()
		switch {
		case err != nil:
			return 0, nil, err
		case typ == wire.MsgErrorResponse:
			return 0, nil, wire.DecodeError(body)
		case typ == wire.MsgAuthentication && len(body) >= 4:
			return binary.BigEndian.Uint32(body), body[4:], nil
		case typ != wire.MsgNoticeResponse:
			return 0, nil, fmt.Errorf("unexpected message %q during login", typ)
		}
	}
}

const maxGreeting = 1 << 20

func (c *Conn) awaitReady() error {
	for {
		typ, body, err := c.Next()
		if err != nil {
			return err
		}
		switch typ {
		case wire.MsgErrorResponse:
			return wire.DecodeError(body)
		case wire.MsgNoticeResponse:
			if c.PID == 0 {
				c.Warnings += string(wire.Append(nil, typ, body))
			} else if len(c.Greeting)+len(body) < maxGreeting {
				c.Greeting = wire.Append(c.Greeting, typ, body)
			}
		case wire.MsgBackendKeyData:
			var key pgproto3.BackendKeyData
			if err := key.Decode(body); err != nil {
				return err
			}
			c.PID, c.cancelKey = key.ProcessID, key.SecretKey
		case wire.MsgReadyForQuery:
			return nil
		}
	}
}

func (c *Conn) send(message pgproto3.FrontendMessage) error {
	p, err := message.Encode(nil)
	if err != nil {
		return err
	}
	return c.Write(p)
}
