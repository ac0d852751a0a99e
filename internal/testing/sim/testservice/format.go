package testservice

import (
	"time"

	"meridian/internal/protocol/wire"
)

// An Ending says how a task is answered.
type Ending uint8

const (
	Reply        Ending = iota // at once
	LargeReply                 // at once, with padding
	Reject                     // after making all its writes and calls, none of which may then happen
	AfterCalls                 // when the last of its own calls has an outcome
	AfterTimer                 // when its timer fires
	Never                      // it defers its reply, and forgets
	AfterTimeout               // as AfterTimer, but the timer is the reply's own timeout
)

// A Task is the body of a call of Method.
type Task struct {
	Session string // of a client; a service is known by its address
	Number  uint64 // rises with each call of one caller
	Ending  Ending

	Keys       int // the writes fall on this many keys
	Writes     int
	ValueBytes int
	Deletes    int
	Scan       bool          // check one shelf of the data against its sum
	Work       time.Duration // charged as fuel
	Timer      time.Duration // set a timer this far ahead

	// Reserve has each call and timer set room aside in the store, which its handler frees for its own lines.
	Reserve bool

	Path []string // call the first of these, which calls the next, and so on
	Fan  int      // how many times to call the first
	// CalleeWork is the Work of each of those calls.
	CalleeWork time.Duration
	// Relay has each service on the path wait for the next and then reply, and only the last do CalleeWork, of which there must be some.
	Relay bool
	// Within gives each of those calls, and those that they lead to, a deadline this long after it is made.
	Within time.Duration
	// Swayed lets a divergence show: a replica that has the stray value makes one call more, and gives a LargeReply.
	Swayed bool
}

// Encode returns t as the body of a call.
func (t *Task) Encode() []byte {
	b := wire.Uint(wire.Uint(wire.Bytes(nil, t.Session), t.Number), t.Ending)
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, t.Keys), t.Writes), t.ValueBytes), t.Deletes)
	b = wire.Uint(wire.Uint(wire.Bool(b, t.Scan), t.Work), t.Timer)
	b = wire.Uint(wire.Uint(wire.Bool(b, t.Reserve), t.Fan), len(t.Path))
	for _, address := range t.Path {
		b = wire.Bytes(b, address)
	}
	if t.Within != 0 || t.Swayed || t.CalleeWork != 0 {
		b = wire.Uint(b, t.Within)
	}
	if t.Swayed || t.CalleeWork != 0 {
		b = wire.Bool(b, t.Swayed)
	}
	if t.CalleeWork != 0 {
		b = wire.Uint(b, t.CalleeWork)
	}
	if t.Relay {
		b = wire.Bool(b, true)
	}
	return b
}

func decodeTask(b []byte) (Task, error) {
	r := wire.Read(b)
	t := Task{
		Session: string(r.Bytes()), Number: r.Uint(), Ending: Ending(r.Uint()),
		Keys: int(r.Uint()), Writes: int(r.Uint()), ValueBytes: int(r.Uint()), Deletes: int(r.Uint()),
		Scan: r.Bool(), Work: time.Duration(r.Uint()), Timer: time.Duration(r.Uint()), Reserve: r.Bool(), Fan: int(r.Uint()),
	}
	for range r.Count() {
		t.Path = append(t.Path, string(r.Bytes()))
	}
	if r.More() {
		t.Within = time.Duration(r.Uint())
	}
	t.Swayed = r.More() && r.Bool()
	if r.More() {
		t.CalleeWork = time.Duration(r.Uint())
	}
	t.Relay = r.More() && r.Bool()
	return t, r.Err()
}

// A Mark names a line of a diary, and vouches for all lines up to it. It is the reply to a task.
type Mark struct {
	Line  uint64 // from 1
	Chain uint64
}

func (m Mark) append(b []byte) []byte { return wire.Fixed(wire.Uint(b, m.Line), m.Chain) }

func readMark(r *wire.Reader) Mark { return Mark{Line: r.Uint(), Chain: r.Fixed()} }

// DecodeMark reads the reply to a task.
func DecodeMark(reply []byte) (Mark, error) {
	r := wire.Read(reply)
	return readMark(&r), r.Err()
}

// A Deed is what a line of a diary records.
type Deed uint8

const (
	Ran      Deed = iota // the call Number of Peer
	Called               // Peer, as this service's call Number; Detail is its Ending
	Heard                // the outcome of call Number to Peer; Detail is its status, and Body its body
	Answered             // the call Number of Peer, later than it ran
	SetTimer             // Number is the line of the call that did
	Fired                // that timer
)

// A Line is one entry of a diary.
type Line struct {
	Deed    Deed
	Peer    string
	Number  uint64
	Detail  uint8
	Body    []byte
	Edition uint8 // of the module that wrote it
	Mark    Mark  // not stored: it follows from the lines so far
}

func (l *Line) encode() []byte {
	b := wire.Uint(wire.Bytes(wire.Uint(make([]byte, 0, 48), l.Deed), l.Peer), l.Number)
	return append(wire.Uint(wire.Uint(b, l.Detail), l.Edition), l.Body...)
}

// A Page is the reply to a call of MethodRead: the lines from the one asked for, and how things stand.
type Page struct {
	Lines   []Line
	Head    Mark  // of the diary's last line
	Edition uint8 // of the module that runs
	Open    int   // calls without an outcome, and timers that have not fired
}

// ReadRequest returns the body of a call of MethodRead for the lines after a mark.
func ReadRequest(after Mark) []byte { return after.append(nil) }

// DecodePage reads the reply to ReadRequest(after).
func DecodePage(after Mark, reply []byte) (Page, error) {
	r := wire.Read(reply)
	page := Page{Head: readMark(&r), Open: int(r.Uint()), Edition: uint8(r.Uint())}
	for r.More() {
		encoded := r.Bytes()
		after = after.next(encoded)
		line := wire.Read(encoded)
		page.Lines = append(page.Lines, Line{
			Deed: Deed(line.Uint()), Peer: string(line.Bytes()), Number: line.Uint(),
			Detail: uint8(line.Uint()), Edition: uint8(line.Uint()), Body: line.Rest(), Mark: after,
		})
		if line.Err() != nil {
			r.Fail()
		}
	}
	return page, r.Err()
}
