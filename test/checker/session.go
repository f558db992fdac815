package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// patience is longer than all of the proxy's default timeouts.
const patience = 75 * time.Second

// closeWait is how long a client waits for the close behind an error that ends its session.
const closeWait = 20 * time.Second

const null = "NULL"

type statement struct {
	sql  string
	args []string
}

// A session is one connection. Unlike a driver it hides nothing and repeats nothing.
type session struct {
	conn     net.Conn
	wire     *pgproto3.Frontend
	style    string            // simple, unnamed, named, or binary: named, with a write's integers in binary
	prepared map[string]string // names by text; all sessions use the same names for different texts
	names    int
	unread   int                   // steps that have been queued, and not read yet
	parses   map[*step][][2]string // the texts and names that await their ParseComplete
	key      pgproto3.CancelRequest
	status   string
	replied  time.Duration
	ended    string // the End of all further steps
	heard    []heard
	reset    bool // a write has taken the socket's error
}

// A dawdler now and then pauses within a request, often just before its Sync.
type dawdler struct{ io.Writer }

func (d dawdler) Write(data []byte) (int, error) {
	if rand.IntN(50) == 0 {
		n, _ := d.Writer.Write(data[:max(rand.IntN(len(data)), rand.IntN(2)*(len(data)-5))])
		time.Sleep(time.Duration(rand.IntN(20)) * time.Millisecond)
		data = data[n:]
	}
	return d.Writer.Write(data)
}

// dial logs in, or returns the step that failed.
func dial(url, style string) (*session, *step) {
	failed := &step{Since: now(), Sent: now(), End: "no-login"}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	config := must(pgconn.ParseConfig(url))
	config.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend { return pgproto3.NewFrontend(r, dawdler{w}) }
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		failed.Done, failed.Message = now(), err.Error()
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
			failed.Code = refusal.Code
		}
		return nil, failed
	}
	raw := must(conn.Hijack())
	return &session{conn: raw.Conn, wire: raw.Frontend, style: style, status: "I", replied: now(),
		prepared: map[string]string{}, parses: map[*step][][2]string{}, key: pgproto3.CancelRequest{ProcessID: raw.PID, SecretKey: raw.SecretKey}}, nil
}

// queue puts the statements into one Query, or under one Sync. The next read sends them.
func (s *session) queue(st *step, statements ...statement) *step {
	s.unread++
	st.Since, st.Sent, st.Inside = s.replied, now(), s.status != "I"
	if s.style == "simple" {
		var texts []string
		for _, each := range statements {
			for i, arg := range each.args {
				if arg != null {
					arg = "'" + arg + "'"
				}
				each.sql = strings.Replace(each.sql, "$"+strconv.Itoa(i+1), arg, 1)
			}
			texts = append(texts, each.sql)
		}
		s.wire.Send(&pgproto3.Query{String: strings.Join(texts, "; ")})
		return st
	}
	for _, each := range statements {
		name, known := s.prepared[each.sql]
		if !known {
			if s.style != "unnamed" && each.args != nil {
				s.names++
				name = fmt.Sprint("s", s.names)
			}
			s.parses[st] = append(s.parses[st], [2]string{each.sql, name})
			s.wire.Send(&pgproto3.Parse{Name: name, Query: each.sql})
		}
		values, formats := make([][]byte, len(each.args)), make([]int16, len(each.args))
		for i, arg := range each.args {
			n, err := strconv.Atoi(arg)
			switch {
			case arg == null:
			case s.style != "binary" || err != nil || strings.HasPrefix(each.sql, "SELECT id") || strings.HasPrefix(each.sql, "SELECT /*"):
				values[i] = []byte(arg)
			case strings.HasPrefix(each.sql, "INSERT INTO tally") && i%3 == 2:
				values[i], formats[i] = binary.BigEndian.AppendUint64(nil, uint64(n)), 1
			default:
				values[i], formats[i] = binary.BigEndian.AppendUint32(nil, uint32(n)), 1
			}
		}
		s.wire.Send(&pgproto3.Bind{PreparedStatement: name, Parameters: values, ParameterFormatCodes: formats})
		s.wire.Send(&pgproto3.Describe{ObjectType: 'P'})
		s.wire.Send(&pgproto3.Execute{})
	}
	if len(statements) > 1 && rand.IntN(2) == 0 {
		s.wire.Send(&pgproto3.Flush{})
	}
	s.wire.Send(&pgproto3.Sync{})
	return st
}

// read fills in the reply to the oldest queued step, and says whether it is a success.
func (s *session) read(st *step) bool {
	s.conn.SetDeadline(time.Now().Add(patience))
	s.reset = s.wire.Flush() != nil || s.reset
	var values []string
	for st.End = s.ended; st.End == ""; {
		message, err := s.wire.Receive()
		switch m := message.(type) {
		case nil:
			st.End = s.ending(err)
			s.ended = st.End
		case *pgproto3.ParseComplete:
			if parse := s.parses[st][0]; parse[1] != "" {
				s.prepared[parse[0]] = parse[1]
			}
			s.parses[st] = s.parses[st][1:]
		case *pgproto3.DataRow:
			for _, value := range m.Values {
				values = append(values, string(value))
			}
		case *pgproto3.CommandComplete:
			st.Results, values = append(st.Results, result{string(m.CommandTag), values}), nil
		case *pgproto3.NoticeResponse:
			st.Warned = st.Warned || m.Severity == "WARNING"
			st.Notices = append(st.Notices, tokenPattern.FindAllString(m.Message, -1)...)
		case *pgproto3.NotificationResponse:
			s.hear(m)
		case *pgproto3.ErrorResponse:
			if st.Message += m.Message + " " + m.Detail; st.Code == "" || st.Code != "08007" && endsSession(m.Code) {
				st.Code, st.Fatal = m.Code, m.Severity != "ERROR"
			}
		case *pgproto3.ReadyForQuery:
			st.End, s.status = string(m.TxStatus), string(m.TxStatus)
		}
	}
	delete(s.parses, st)
	s.unread--
	st.Done, s.replied = now(), now()
	if s.ended == "" && endsSession(st.Code) {
		s.conn.SetDeadline(time.Now().Add(closeWait))
		message, err := s.wire.Receive()
		for owed := 2 * s.unread; owed > 0 && st.Fatal && st.Code == "57P01" && refusesAgain(message); owed-- {
			message, err = s.wire.Receive()
		}
		st.Then, s.ended = s.ending(err), "left"
	}
	if s.ended != "" && st.Code != "" && st.Then != "more" && st.Then != "silent" {
		s.ended = "unrun"
	}
	return st.ok()
}

// refusesAgain reports whether a message is part of the 57P01 that a draining node gives each request which it has not run.
func refusesAgain(message pgproto3.BackendMessage) bool {
	refusal, isError := message.(*pgproto3.ErrorResponse)
	_, ready := message.(*pgproto3.ReadyForQuery)
	return ready || isError && refusal.Severity == "FATAL" && refusal.Code == "57P01"
}

func endsSession(code string) bool {
	return slices.Contains([]string{"08006", "08007", "57P01", "57P02", "25P03", "25P04", "57P05"}, code)
}

// cancel sends a cancel request, and waits as libpq does until the node has closed.
func (s *session) cancel() { s.cancelAt(s.conn.RemoteAddr().String()) }

func (s *session) cancelAt(node string) {
	if conn, err := net.Dial("tcp", node); err == nil {
		conn.SetDeadline(time.Now().Add(patience))
		_, _ = conn.Write(must(s.key.Encode(nil)))
		_, _ = conn.Read(make([]byte, 1))
		conn.Close()
	}
}

func (s *session) ending(err error) string {
	switch {
	case err == nil:
		return "more"
	case errors.Is(err, os.ErrDeadlineExceeded):
		return "silent"
	case !s.reset && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)):
		return "closed"
	}
	return "reset"
}
