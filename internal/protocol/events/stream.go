package events

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"io"
	"time"
	"unicode/utf8"
)

// A subscription is a stream of server-sent events, as in the HTML standard. docs/events.md describes it for users.

const (
	// Path is followed by ADDRESS/TOPIC.
	Path = "/v1/subscribe/"
	// ContentType is that of a stream.
	ContentType = "text/event-stream"
	// Heartbeat is sent on a stream that has been idle for HeartbeatEvery, so that neither a proxy nor its client takes it for dead.
	Heartbeat      = ":\n\n"
	HeartbeatEvery = 10 * time.Second
)

// A Kind says what a Block is.
type Kind uint8

const (
	Published Kind = iota // an event
	Position              // no event, but the id from which a listener would resume
	Gap                   // events have been missed. Those after its id follow
	End                   // the subscription has been refused after all. The body is an outcome.Problem
	Other                 // a heartbeat, or something of a later release
)

// The names of the kinds in a stream. An event that is text has none.
const (
	nameBase64 = "base64"
	nameGap    = "gap"
	nameEnd    = "end"
)

// AppendEvent adds an event to a stream. A reader would change a carriage return, or bytes that are not text, so those go in base64.
func AppendEvent(b []byte, e Event) []byte {
	b = appendID(b, e.ID)
	if !utf8.Valid(e.Body) || bytes.ContainsAny(e.Body, "\r\x00") {
		return append(base64.StdEncoding.AppendEncode(append(b, "event: "+nameBase64+"\ndata: "...), e.Body), "\n\n"...)
	}
	for line := range bytes.SplitSeq(e.Body, []byte("\n")) {
		b = append(append(append(b, "data: "...), line...), '\n')
	}
	return append(b, '\n')
}

// AppendPosition adds a Position.
func AppendPosition(b []byte, id ID) []byte { return append(appendID(b, id), '\n') }

// AppendGap adds a Gap. A browser shows no event without data.
func AppendGap(b []byte, from ID) []byte {
	return append(appendID(b, from), "event: "+nameGap+"\ndata: some events are no longer kept\n\n"...)
}

// AppendEnd adds an End, whose problem must be one line.
func AppendEnd(b, problem []byte) []byte {
	return append(append(append(b, "event: "+nameEnd+"\ndata: "...), problem...), "\n\n"...)
}

func appendID(b []byte, id ID) []byte { return append(id.appendText(append(b, "id: "...)), '\n') }

// A Block is the lines of a stream up to an empty one.
type Block struct {
	Kind Kind
	ID   string
	Body []byte
}

// A Reader reads what a gateway has written.
type Reader struct{ lines *bufio.Scanner }

// NewReader needs little memory until a line is long.
func NewReader(r io.Reader) *Reader {
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, 1<<10), 2*MaxBodyBytes)
	lines.Split(func(data []byte, _ bool) (int, []byte, error) { // a line that has broken off is no line
		if end := bytes.IndexByte(data, '\n'); end >= 0 {
			return end + 1, data[:end], nil
		}
		return 0, nil, nil
	})
	return &Reader{lines}
}

// Next returns a whole block, or an error. That is io.EOF at the stream's end, even within a block.
func (r *Reader) Next() (b Block, err error) {
	var name string
	for r.lines.Scan() {
		line := r.lines.Bytes()
		if len(line) == 0 {
			return b.named(name)
		}
		field, value, _ := bytes.Cut(line, []byte(": "))
		switch string(field) {
		case "id":
			b.ID = string(value)
		case "event":
			name = string(value)
		case "data":
			if b.Body = append(append(b.Body, value...), '\n'); len(b.Body) > 2*MaxBodyBytes {
				return Block{}, bufio.ErrTooLong
			}
		}
	}
	if err = r.lines.Err(); err == nil {
		err = io.EOF
	}
	return Block{}, err
}

func (b Block) named(name string) (_ Block, err error) {
	hasData := len(b.Body) > 0
	switch b.Body = bytes.TrimSuffix(b.Body, []byte("\n")); {
	case !hasData && b.ID != "":
		b.Kind = Position
	case hasData && name == "":
	case name == nameBase64:
		b.Body, err = base64.StdEncoding.AppendDecode(nil, b.Body)
	case name == nameGap:
		b.Kind, b.Body = Gap, nil
	case name == nameEnd:
		b.Kind = End
	default:
		b.Kind = Other
	}
	return b, err
}
