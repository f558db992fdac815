package wire

import (
	"bytes"
	"encoding/binary"
)

// cursor reads the fields of a body. Once one is missing, all later ones are
// zero and finish reports it.
type cursor struct {
	rest []byte
	bad  bool
}

func (c *cursor) take(n int) []byte {
	if c.bad || n < 0 || n > len(c.rest) {
		c.bad = true
		return nil
	}
	p := c.rest[:n:n]
	c.rest = c.rest[n:]
	return p
}

func (c *cursor) uint8() byte {
	if p := c.take(1); p != nil {
		return p[0]
	}
	return 0
}

func (c *cursor) uint16() uint16 {
	if p := c.take(2); p != nil {
		return binary.BigEndian.Uint16(p)
	}
	return 0
}

func (c *cursor) uint32() uint32 {
	if p := c.take(4); p != nil {
		return binary.BigEndian.Uint32(p)
	}
	return 0
}

func (c *cursor) cstring() []byte {
	s := c.take(bytes.IndexByte(c.rest, 0))
	c.take(1)
	return s
}

// values reads a counted list of values, each nil if it is NULL.
func (c *cursor) values(dst [][]byte) [][]byte {
	for n := c.uint16(); n > 0 && !c.bad; n-- {
		var v []byte
		if size := int32(c.uint32()); size != -1 {
			v = c.take(int(size))
		}
		dst = append(dst, v)
	}
	return dst
}

func (c *cursor) formats(dst Formats) Formats {
	for n := c.uint16(); n > 0 && !c.bad; n-- {
		dst = append(dst, Format(c.uint16()))
	}
	return dst
}

func (c *cursor) oids(dst []uint32) []uint32 {
	for n := c.uint16(); n > 0 && !c.bad; n-- {
		dst = append(dst, c.uint32())
	}
	return dst
}

func (c *cursor) finish() error {
	if c.bad || len(c.rest) > 0 {
		return ErrMalformed
	}
	return nil
}
