package harness

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/jackc/pgx/v5/pgproto3"
)

// Transcript is what a client received, one message a line: the message's name,
// then every field that is set. Left out are a notification's process ID and
// the test database's name, which differ between twins.
type Transcript []string

const brokenPrefix = "ConnectionBroken "

var codePattern = regexp.MustCompile(`^ErrorResponse .*? Code="(\w+)"`)

func broken(err error) string { return brokenPrefix + err.Error() }

func (tr Transcript) String() string { return strings.Join(tr, "\n") }

// Lines returns what follows the name on each line of one kind of message.
func (tr Transcript) Lines(name string) []string {
	var found []string
	for _, line := range tr {
		if kind, rest, _ := strings.Cut(line, " "); kind == name {
			found = append(found, rest)
		}
	}
	return found
}

// Rows returns the data rows, with "|" between columns and NULL for a null.
// A value that could be misread, or is not printable, is quoted as in Go.
func (tr Transcript) Rows() []string { return tr.Lines("DataRow") }

// Code returns the SQLSTATE of the first error, or "" if there is none.
func (tr Transcript) Code() string {
	for _, line := range tr {
		if match := codePattern.FindStringSubmatch(line); match != nil {
			return match[1]
		}
	}
	return ""
}

// Broken reports whether the connection failed, closed or stayed silent.
func (tr Transcript) Broken() bool {
	return slices.ContainsFunc(tr, func(line string) bool { return strings.HasPrefix(line, brokenPrefix) })
}

// Failed reports whether there was an error or the connection broke.
func (tr Transcript) Failed() bool { return tr.Code() != "" || tr.Broken() }

// Compare runs each step on both clients, and fails the test at the first step
// whose replies differ. It returns all of the direct client's replies.
func Compare(t testing.TB, direct, proxied *Client, steps ...Step) Transcript {
	t.Helper()
	var all Transcript
	for _, step := range steps {
		want, got := direct.Do(step), proxied.Do(step)
		if want.Broken() {
			t.Fatalf("the direct connection broke on %v:\n%v", step, want)
		}
		if diff := cmp.Diff(want, got); diff != "" {
			t.Fatalf("replies to %v differ (-direct +proxied):\n%s", step, diff)
		}
		all = append(all, want...)
	}
	return all
}

func (s Step) String() string {
	lines := make([]string, len(s))
	for i, message := range s {
		lines[i] = describe(message)
	}
	return "[" + strings.Join(lines, "; ") + "]"
}

func describe(message pgproto3.Message) string {
	value := reflect.ValueOf(message).Elem()
	name := value.Type().Name()
	switch message := message.(type) {
	case *pgproto3.DataRow:
		return name + " " + joinValues(message.Values, showValue)
	case *pgproto3.CommandComplete:
		return name + " " + string(message.CommandTag)
	case *pgproto3.ReadyForQuery:
		return name + " " + string(message.TxStatus)
	case *pgproto3.NotificationResponse:
		return fmt.Sprintf("%s Channel=%q Payload=%q", name, message.Channel, message.Payload)
	case *pgproto3.RowDescription:
		for _, field := range message.Fields {
			name += " {" + strings.TrimSpace(showFields(reflect.ValueOf(field))) + "}"
		}
		return name
	}
	return name + showFields(value)
}

// showFields prints the fields of a struct that are neither zero nor empty.
func showFields(value reflect.Value) string {
	var out strings.Builder
	for field, v := range value.Fields() {
		if !field.IsExported() || v.IsZero() || v.Kind() == reflect.Slice && v.Len() == 0 {
			continue
		}
		switch v := v.Interface().(type) {
		case string, []byte, byte:
			fmt.Fprintf(&out, " %s=%q", field.Name, v)
		case [][]byte:
			fmt.Fprintf(&out, " %s=%s", field.Name, joinValues(v, showValue))
		default:
			fmt.Fprintf(&out, " %s=%v", field.Name, v)
		}
	}
	return out.String()
}

func showValue(value []byte) string {
	text := string(value)
	ambiguous := text == "NULL" || strings.HasPrefix(text, `"`) || strings.ContainsAny(text, "|\t")
	if ambiguous || !strconv.CanBackquote(text) {
		return strconv.Quote(text)
	}
	return text
}

func joinValues(values [][]byte, show func([]byte) string) string {
	shown := make([]string, len(values))
	for i, value := range values {
		shown[i] = "NULL"
		if value != nil {
			shown[i] = show(value)
		}
	}
	return strings.Join(shown, "|")
}
