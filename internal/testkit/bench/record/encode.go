package record

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"time"
)

// Encode returns the log in a form that takes about 17 bytes an attempt.
func (l *Log) Encode() ([]byte, error) {
	var out bytes.Buffer
	err := gob.NewEncoder(&out).Encode(l)
	return out.Bytes(), err
}

// Decode reads what Encode wrote.
func Decode(data []byte) (*Log, error) {
	var l Log
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&l); err != nil {
		return nil, fmt.Errorf("decode a record: %w", err)
	}
	return &l, nil
}

// Attempts is one client's attempts. They are encoded as differences.
type Attempts []Attempt

// GobEncode implements gob.GobEncoder.
func (as Attempts) GobEncode() ([]byte, error) {
	var out []byte
	var last Attempt
	for _, a := range as {
		for _, d := range [...]time.Duration{a.Due - last.Due, a.Sent - a.Due, a.Done - a.Sent} {
			out = binary.AppendVarint(out, d.Microseconds())
		}
		out = binary.AppendVarint(out, a.Value-last.Value)
		out = binary.AppendVarint(out, a.Time-last.Time)
		out = binary.AppendVarint(out, int64(a.Rival))
		out = append(out, byte(a.Outcome), byte(a.Flags), a.Node)
		if a.Outcome >= Failed {
			out = append(out, a.Code[:]...)
		}
		last = a
	}
	return out, nil
}

// GobDecode implements gob.GobDecoder.
func (as *Attempts) GobDecode(data []byte) error {
	var last Attempt
	for in := bytes.NewReader(data); in.Len() > 0; {
		a, err := decodeAttempt(in, &last)
		if err != nil {
			return err
		}
		*as, last = append(*as, a), a
	}
	return nil
}

func decodeAttempt(in *bytes.Reader, last *Attempt) (a Attempt, err error) {
	var steps [6]int64
	for i := range steps {
		if steps[i], err = binary.ReadVarint(in); err != nil {
			return a, err
		}
	}
	var small [3]byte
	for i := range small {
		if small[i], err = in.ReadByte(); err != nil {
			return a, err
		}
	}
	a.Due = last.Due + time.Duration(steps[0])*time.Microsecond
	a.Sent = a.Due + time.Duration(steps[1])*time.Microsecond
	a.Done = a.Sent + time.Duration(steps[2])*time.Microsecond
	a.Value, a.Time, a.Rival = last.Value+steps[3], last.Time+steps[4], Token(steps[5])
	a.Outcome, a.Flags, a.Node = Outcome(small[0]), Flags(small[1]), small[2]
	if a.Outcome > Uncertain {
		return a, errors.New("unknown outcome")
	}
	if a.Outcome >= Failed {
		var code Code
		_, err = io.ReadFull(in, code[:])
		a.Code = code
	}
	return a, err
}
