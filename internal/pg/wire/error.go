package wire

import (
	"errors"
	"fmt"
)

// Error is an ErrorResponse or a NoticeResponse.
type Error struct {
	Severity string // never translated: ERROR, FATAL, WARNING and so on
	Code     string // SQLSTATE
	Message  string
	Detail   string
	Hint     string
	Where    string // the context

	// body is the server's own message. It is sent in place of the fields
	// above, so that an error is relayed whole.
	body    []byte
	relayed bool // the words are a server's
}

// Errorf returns an error that ends a statement.
func Errorf(code, format string, args ...any) *Error {
	return &Error{Severity: "ERROR", Code: code, Message: fmt.Sprintf(format, args...)}
}

// Fatalf returns an error that ends a connection.
func Fatalf(code, format string, args ...any) *Error {
	return Errorf(code, format, args...).WithSeverity("FATAL")
}

// Uncertain has a fixed text: some drivers resend a statement whose error mentions a network failure.
func Uncertain() *Error {
	e := Errorf("08007", "the outcome of the statement is unknown")
	e.Detail = "The database did not confirm it. It may have been committed, and pgcarpool will not send it again."
	return e
}

// DecodeError reads an ErrorResponse or a NoticeResponse, and copies it.
func DecodeError(body []byte) *Error {
	e := &Error{body: append([]byte(nil), body...), relayed: true}
	c := cursor{rest: body}
	for tag := c.uint8(); tag != 0; tag = c.uint8() {
		text := c.cstring()
		for _, f := range e.fields() {
			if f.tag == tag {
				*f.text = string(text)
			}
		}
	}
	return e
}

// The tags of further fields.
const (
	FieldContext    = 'W'
	FieldTable      = 't' // whose constraint has failed
	FieldConstraint = 'n'
	FieldRoutine    = 'R' // the server's function that raised the error
)

// Field returns any field of a server's error, or "".
func (e *Error) Field(want byte) string {
	c := cursor{rest: e.body}
	for tag := c.uint8(); tag != 0; tag = c.uint8() {
		if text := c.cstring(); tag == want {
			return string(text)
		}
	}
	return ""
}

// Refusal returns the Error in err, if there is one and the connection outlives it.
func Refusal(err error) (*Error, bool) {
	e, ok := errors.AsType[*Error](err)
	return e, ok && !e.Fatal()
}

// The SQLSTATEs of a statement that was stopped, which says nothing against the statement.
const (
	CodeCancelled   = "57014" // by a cancel request or the statement timeout
	CodeLockTimeout = "55P03"
	CodeDeadlock    = "40P01"
)

// HasCode reports whether err holds an Error with that SQLSTATE.
func HasCode(err error, code string) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == code
}

// Redact returns what may be logged of an error that a client's work has met. The server's message may quote a value,
// under any SQLSTATE, so only that code is left.
func Redact(err error) error {
	if e, ok := errors.AsType[*Error](err); ok && e.relayed {
		return errors.New(e.Code)
	}
	return err
}

type errorField struct {
	tag  byte
	text *string
}

func (e *Error) fields() [7]errorField {
	return [...]errorField{
		{'S', &e.Severity}, {'V', &e.Severity}, {'C', &e.Code}, {'M', &e.Message},
		{'D', &e.Detail}, {'H', &e.Hint}, {'W', &e.Where},
	}
}

func (e *Error) Error() string { return fmt.Sprintf("%s (SQLSTATE %s)", e.Message, e.Code) }

// Class returns the first two characters of the SQLSTATE.
func (e *Error) Class() string { return e.Code[:min(2, len(e.Code))] }

// Fatal reports whether the sender closes the connection after this error.
func (e *Error) Fatal() bool { return e.Severity == "FATAL" || e.Severity == "PANIC" }

// WithSeverity returns a copy with another severity. Of a server's error it
// keeps only the exported fields.
func (e *Error) WithSeverity(severity string) *Error {
	c := *e
	c.Severity, c.body = severity, nil
	return &c
}

// Append appends e as an ErrorResponse.
func (e *Error) Append(dst []byte) []byte { return e.appendAs(dst, MsgErrorResponse) }

// AppendNotice appends e as a NoticeResponse.
func (e *Error) AppendNotice(dst []byte) []byte { return e.appendAs(dst, MsgNoticeResponse) }

func (e *Error) appendAs(dst []byte, typ byte) []byte {
	if e.body != nil {
		return Append(dst, typ, e.body)
	}
	dst, mark := Begin(dst, typ)
	for _, f := range e.fields() {
		if *f.text != "" {
			dst = AppendString(append(dst, f.tag), *f.text)
		}
	}
	return End(append(dst, 0), mark)
}
