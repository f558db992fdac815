package value

import (
	"bytes"
	"encoding/binary"
	"math"
)

// appendTimeOfDay reads hh:mm:ss[.f].
func appendTimeOfDay(dst, text []byte) ([]byte, bool) {
	r := timeReader{rest: text, ok: true}
	micros := r.clock()
	return binary.BigEndian.AppendUint64(dst, uint64(micros)), r.ok && len(r.rest) == 0
}

// appendInterval reads [n day[s] ](hh:mm:ss[.f]|n[.f] seconds). Without signs, no IntervalStyle reads that otherwise.
func appendInterval(dst, text []byte) ([]byte, bool) {
	const exactDecimals = 6
	_, decimals, _ := bytes.Cut(text, []byte("."))
	decimals, _ = cutDigits(decimals)
	r := timeReader{rest: text, ok: len(decimals) <= exactDecimals}
	var days, micros int64
	if bytes.Contains(text, []byte(" day")) {
		days = r.count()
		r.ok = r.ok && (r.word(" days ") || r.word(" day "))
	}
	if bytes.IndexByte(r.rest, ':') >= 0 {
		micros = r.clock()
	} else {
		micros = r.count()*1e6 + r.fraction()
		r.ok = r.ok && r.word(" seconds")
	}
	dst = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, uint64(micros)), uint32(days))
	return append(dst, 0, 0, 0, 0), r.ok && len(r.rest) == 0 // and no months
}

// count reads up to nine digits.
func (r *timeReader) count() int64 {
	digits, _ := cutDigits(r.rest)
	return int64(r.number(min(max(len(digits), 1), 9), 0, math.MaxInt32, 0))
}

func (r *timeReader) word(w string) (found bool) {
	r.rest, found = bytes.CutPrefix(r.rest, []byte(w))
	return found
}
