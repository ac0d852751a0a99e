// Package outside encodes what passes between a handler, its group and a gateway for a request to a web server.
//
// A handler's request is a [Head] and a body. Its group offers that to a gateway in an [Instruction], and the gateway says in a
// [Report] what has become of it. Package host/requests has the rules, and journal/requests-to-the-outside.md the reasons.
package outside

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"time"

	"meridian/internal/protocol/wire"
	"meridian/sdk/webrules"
)

// Limits that services, groups and gateways all have to know.
const (
	MaxHeadBytes   = 16 << 10 // of a request's method, URL and headers, and of a response's headers
	DefaultTimeout = 30 * time.Second
	MaxTimeout     = 5 * time.Minute
)

// A Key names one request among those of all grids. It is its Idempotency-Key.
type Key [16]byte

// String writes it as a UUID of version 4, which some servers insist on.
func (k Key) String() string {
	k[6], k[8] = k[6]&0x0f|0x40, k[8]&0x3f|0x80
	b := make([]byte, 0, 36)
	for _, part := range [...][]byte{k[:4], k[4:6], k[6:8], k[8:10]} {
		b = append(hex.AppendEncode(b, part), '-')
	}
	return string(hex.AppendEncode(b, k[10:]))
}

// A Head is all of a request but its body, as a guest encodes it: see docs/abi.md. Only its layout is checked in a group. What
// makes a valid URL may change with the version of Go, so that is left to the gateway.
type Head []byte

const (
	atMostOnce = 1 // in the first word
	headWords  = 3 // the flags, the timeout in milliseconds, and the number of headers that are no secrets
)

// A Header has a value, or the name of the secret that is to be its value.
type Header = webrules.Header

// A Request is a decoded Head.
type Request struct {
	Method, URL string
	Headers     []Header // the secrets last
	Timeout     time.Duration
	AtMostOnce  bool
}

func (h Head) word(i int) uint32 { return binary.LittleEndian.Uint32(h[4*i:]) }

// Valid reports whether the other methods may be used.
func (h Head) Valid() bool {
	if len(h) < 4*headWords || h.word(0)&^atMostOnce != 0 {
		return false
	}
	texts := 0
	for rest, ok := []byte(h[4*headWords:]), true; len(rest) > 0; texts++ {
		if _, rest, ok = cutText(rest); !ok {
			return false
		}
	}
	return texts >= 2 && texts%2 == 0 && uint64(h.word(2)) < uint64(texts/2)
}

// AtMostOnce reports whether the request must not be sent twice.
func (h Head) AtMostOnce() bool { return h.word(0)&atMostOnce != 0 }

// Server returns the part of the URL between its "//" and its path or query. It is only a hint, since nothing is checked.
func (h Head) Server() []byte {
	_, rest, _ := cutText(h[4*headWords:])
	url, _, _ := cutText(rest)
	_, server, _ := bytes.Cut(url, []byte("//"))
	if end := bytes.IndexAny(server, "/?#"); end >= 0 {
		return server[:end]
	}
	return server
}

// Decode is the inverse of Request.Encode.
func (h Head) Decode() Request {
	rest := []byte(h[4*headWords:])
	next := func() string {
		var text []byte
		text, rest, _ = cutText(rest)
		return string(text)
	}
	r := Request{Method: next(), URL: next(), Timeout: time.Duration(h.word(1)) * time.Millisecond, AtMostOnce: h.AtMostOnce()}
	for len(rest) > 0 {
		r.Headers = append(r.Headers, Header{Name: next(), Value: next(), Secret: len(r.Headers) >= int(h.word(2))})
	}
	return r
}

// Encode does what a guest does.
func (r *Request) Encode() Head {
	var flags, plain uint32
	if r.AtMostOnce {
		flags = atMostOnce
	}
	texts := appendText(appendText(nil, r.Method), r.URL)
	for _, h := range r.Headers {
		if texts = appendText(appendText(texts, h.Name), h.Value); !h.Secret {
			plain++
		}
	}
	var b []byte
	for _, word := range [headWords]uint32{flags, uint32(r.Timeout.Milliseconds()), plain} {
		b = binary.LittleEndian.AppendUint32(b, word)
	}
	return append(b, texts...)
}

func appendText(b []byte, text string) []byte {
	return append(binary.LittleEndian.AppendUint32(b, uint32(len(text))), text...)
}

func cutText(b []byte) (text, rest []byte, ok bool) {
	if len(b) < 4 || uint64(binary.LittleEndian.Uint32(b)) > uint64(len(b)-4) {
		return nil, nil, false
	}
	end := 4 + int(binary.LittleEndian.Uint32(b))
	return b[4:end], b[end:], true
}

// A ResponseHead is a response's status code and headers, as a guest reads them. It is empty if no response has come.
type ResponseHead []byte

// NewResponseHead returns one with no headers.
func NewResponseHead(code int) ResponseHead {
	return binary.LittleEndian.AppendUint32(make([]byte, 0, 256), uint32(code))
}

// Code returns the status code.
func (h ResponseHead) Code() int { return int(binary.LittleEndian.Uint32(h)) }

// With adds a header, whose name is in small letters.
func (h ResponseHead) With(name, value string) ResponseHead {
	return appendText(appendText(h, name), value)
}

// JoinOutcome returns the body of a request's outcome, as its group keeps that. The rest is the response's body, or why there is none.
func JoinOutcome[T string | []byte](head ResponseHead, rest T) []byte {
	return append(wire.Bytes(make([]byte, 0, binary.MaxVarintLen32+len(head)+len(rest)), head), rest...)
}

// SplitOutcome is the inverse of JoinOutcome.
func SplitOutcome(joined []byte) (head ResponseHead, rest []byte) {
	r := wire.Read(joined)
	return r.Bytes(), r.Rest()
}
