package catalog

import (
	"strconv"
	"strings"
)

// Node is a piece of a parsed definition, as the server stores it: a node in braces, a list, or a single word.
type Node struct {
	Word  string // the word, or the kind of a node; empty for a list
	Field string // the field of the enclosing node that it is, or is part of
	Items []*Node
}

// ParseTree returns a list of the trees in a text. It reports false if their brackets do not match.
func ParseTree(text string) (*Node, bool) {
	open := []*Node{{}}
	fields := []string{""}
	for i := 0; i < len(text); {
		top, field := open[len(open)-1], &fields[len(fields)-1]
		switch c := text[i]; c {
		case ' ', '\n', '\t':
			i++
		case '(', '{':
			n := &Node{Field: *field}
			if i++; c == '{' {
				n.Word, i = word(text, i)
			}
			top.Items = append(top.Items, n)
			open, fields = append(open, n), append(fields, n.Field)
		case ')', '}':
			if i++; len(open) == 1 {
				return nil, false
			}
			open, fields = open[:len(open)-1], fields[:len(fields)-1]
		default:
			var w string
			if w, i = word(text, i); c == ':' {
				*field = w[1:]
			} else {
				top.Items = append(top.Items, &Node{Word: w, Field: *field})
			}
		}
	}
	return open[0], len(open) == 1
}

func word(text string, start int) (string, int) {
	i := start
	for ; i < len(text) && !strings.ContainsRune(" \n\t(){}", rune(text[i])); i++ {
		if text[i] == '\\' && i+1 < len(text) {
			i++
		}
	}
	return text[start:i], i
}

// Get returns a field, or an empty list if there is none.
func (n *Node) Get(field string) *Node {
	for _, item := range n.Items {
		if item.Field == field {
			return item
		}
	}
	return new(Node)
}

// Number returns the value of a word that is an OID or a small number, or else zero.
func (n *Node) Number() uint32 {
	if n.Word == "" || n.Word[0] < '0' || n.Word[0] > '9' {
		return 0
	}
	value, _ := strconv.ParseUint(n.Word, 10, 32)
	return uint32(value)
}

// Datum returns the bytes of a CONST, in the server's own layout.
func (n *Node) Datum() (datum []byte) {
	inside := false
	for _, item := range n.Items {
		if value, err := strconv.Atoi(item.Word); inside && err == nil {
			datum = append(datum, byte(value))
		}
		inside = inside || item.Field == "constvalue" && item.Word == "["
	}
	return datum
}
