package auth

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// The codes that stand in place of a protocol version.
const (
	codeCancel = 1234<<16 | 5678
	codeTLS    = 1234<<16 | 5679
	codeGSS    = 1234<<16 | 5680
)

const (
	protocolMajor = 3
	newestMinor   = 2

	// PostgreSQL's own limits, in bytes.
	maxName      = 63
	maxCancelKey = 256
)

// CancelRequest is a connection that only asks to cancel another's statement.
type CancelRequest struct {
	PID    uint32
	Secret []byte
	Conn   net.Conn // TLS, or the raw socket. The client waits for it to be closed
}

// readFirst reads the rest of a client's first packet, unless head starts a TLS handshake.
func (a *attempt) readFirst(head []byte) (code uint32, body []byte, err error) {
	if head[0] == handshakeRecord {
		return codeTLS, head, nil
	}
	return readPacket(io.MultiReader(bytes.NewReader(head), a.conn))
}

// readPacket never reads ahead, so nothing sent in the clear can pass as encrypted.
func readPacket(r io.Reader) (code uint32, body []byte, err error) {
	var length uint32
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return 0, nil, err
	}
	if length < 8 || length-4 > backend.MaxStartup {
		return 0, nil, errors.New("invalid length of startup packet") // which a server does not answer
	}
	body = make([]byte, length-4)
	if _, err := io.ReadFull(r, body); err != nil {
		return 0, nil, err
	}
	return binary.BigEndian.Uint32(body), body[4:], nil
}

// negotiate answers requests for encryption, from the first packet on, and returns the packet that follows them.
func (a *attempt) negotiate(ctx context.Context, code uint32, body []byte) (_ uint32, _ []byte, err error) {
	asked := map[uint32]bool{}
	for err == nil && (code == codeTLS || code == codeGSS) && !asked[code] && !a.origin.encrypted {
		asked[code] = true
		if err = a.answerRequest(ctx, code, body); err == nil {
			code, body, err = readPacket(a.conn)
		}
	}
	return code, body, err
}

// answerRequest grants TLS if it can. handshake is empty unless the client began it without asking.
func (a *attempt) answerRequest(ctx context.Context, code uint32, handshake []byte) error {
	granted, answer := code == codeTLS && a.policy.tls != nil, []byte{'N'}
	if granted {
		answer[0] = 'S'
	}
	if len(handshake) == 0 {
		if _, err := a.conn.Write(answer); err != nil || !granted {
			return err
		}
	} else if !granted {
		return errors.New("the client began encryption that is not offered")
	}
	return a.encrypt(ctx, handshake)
}

func violation(message string) error { return wire.Fatalf("08P01", "%s", message) }

func parseCancel(conn net.Conn, body []byte) (*CancelRequest, error) {
	if len(body) <= 4 || len(body) > 4+maxCancelKey {
		return nil, errors.New("invalid length of cancel request")
	}
	return &CancelRequest{PID: binary.BigEndian.Uint32(body), Secret: body[4:], Conn: conn}, nil
}

// startup is a StartupMessage.
type startup struct {
	database, user string
	replication    backend.Replication
	params         map[string]string // all others, but for protocol options
	minor          int               // the version in force
	counteroffer   []byte            // NegotiateProtocolVersion, if the client asked for more
	postgresJS     bool
}

// postgresJS matches how that driver begins its parameters, whatever the application's name. lib/pq could
// come in the same order, but always sets datestyle, and to one value.
var postgresJS = regexp.MustCompile(`^user\0[^\0]*\0(database\0[^\0]*\0)?client_encoding\0UTF8\0application_name\0`)

func parseStartup(version uint32, body []byte) (*startup, error) {
	major, minor := int(version>>16), int(version&0xffff)
	if major != protocolMajor {
		return nil, wire.Fatalf("0A000", "unsupported frontend protocol %d.%d: server supports %d.0 to %[3]d.%d",
			major, minor, protocolMajor, newestMinor)
	}
	params, err := parseParams(string(body))
	if err != nil {
		return nil, err
	}
	// The server cuts long names, so rules must see them cut too.
	cut := func(name string) string { return name[:min(len(name), maxName)] }
	s := &startup{
		database: cut(cmp.Or(params["database"], params["user"])), user: cut(params["user"]),
		params: params, minor: min(minor, newestMinor), postgresJS: postgresJS.Match(body) && params["datestyle"] != "ISO, MDY",
	}
	if s.user == "" {
		return nil, wire.Fatalf("28000", "no PostgreSQL user name specified in startup packet")
	}
	if value, ok := params["replication"]; ok {
		if s.replication, err = parseReplication(value); err != nil {
			return nil, err
		}
	}
	if s.replication == backend.Logical && s.database == ConsoleDatabase {
		return nil, wire.Fatalf("0A000", "the pgcarpool console takes no replication connections")
	}
	var options []string
	maps.DeleteFunc(params, func(name, _ string) bool {
		if strings.HasPrefix(name, "_pq_.") {
			options = append(options, name)
			return true
		}
		return name == "user" || name == "database" || name == "replication"
	})
	if minor > newestMinor || options != nil {
		s.counteroffer = counteroffer(s.minor, options)
	}
	return s, nil
}

// parseParams reads names and values, each ended by NUL, up to an empty name.
//
// The server applies a setting as often as it is given, in order and after the options. So each but the last joins those.
func parseParams(text string) (map[string]string, error) {
	params, spellings := map[string]string{}, map[string]string{}
	var repeated []settings.Param
	for text != "\x00" {
		name, rest, _ := strings.Cut(text, "\x00")
		value, rest, ok := strings.Cut(rest, "\x00")
		if !ok || name == "" {
			return nil, violation("invalid startup packet layout: expected terminator as last byte")
		}
		if folded := settings.FoldName(name); isSetting(name) {
			if earlier, given := spellings[folded]; given {
				repeated = append(repeated, settings.Param{Name: earlier, Value: params[earlier]})
				delete(params, earlier)
			}
			spellings[folded] = name
		}
		params[name], text = value, rest
	}
	if repeated != nil {
		params["options"] = settings.WithOptions(params["options"], repeated)
	}
	return params, nil
}

func isSetting(name string) bool {
	return !slices.Contains([]string{"user", "database", "replication", "options"}, name) && !strings.HasPrefix(name, "_pq_.")
}

func counteroffer(minor int, unknownOptions []string) []byte {
	p, mark := wire.Begin(nil, wire.MsgNegotiateProtocolVersion)
	p = binary.BigEndian.AppendUint32(p, protocolMajor<<16|uint32(minor))
	p = binary.BigEndian.AppendUint32(p, uint32(len(unknownOptions)))
	for _, option := range slices.Sorted(slices.Values(unknownOptions)) {
		p = wire.AppendString(p, option)
	}
	return wire.End(p, mark)
}
