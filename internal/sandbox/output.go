package sandbox

import (
	"bytes"
	"fmt"
	"slices"
)

// MaxOutput is how much of what one handler prints is kept. A panic may add as much again.
const MaxOutput = 8 << 10

// Output is what a run leaves for its service's log. No outcome may depend on it: how far a run
// gets before ErrTooDeep can differ between machines.
type Output struct {
	Text    []byte   // stdout and stderr
	Dropped int64    // bytes that didn't fit
	Stack   []uint32 // of a trap: indices of the module's functions, innermost first. It is empty if Text has the stack
}

// A Logger is a Host that takes the Output of each run which has any, and may keep it.
type Logger interface{ Log(*Output) }

// A capture gathers one run's Output, and finds the guest's last words in it.
type capture struct {
	Output
	lastWords []byte // stderr from the last panic on, or if there is none its last line
	panicking bool
	midLine   bool // in stderr
}

// panicPrefixes begin the first write of a panic in Go and in Rust.
var panicPrefixes = [][]byte{[]byte("panic: "), []byte("fatal error: "), []byte("thread '"), []byte("\nthread '")}

func (p *instance) capture() *capture {
	if p.captured == nil {
		p.captured = new(capture)
	}
	return p.captured
}

func (p *instance) handOverOutput(h Host) {
	if l, ok := h.(Logger); ok {
		l.Log(&p.captured.Output)
	}
	p.captured = nil
}

// write returns how many bytes it has copied. It looks at no others.
func (r *capture) write(text []byte, stderr bool) (copied int) {
	limit := MaxOutput
	if stderr && len(text) > 0 {
		if slices.ContainsFunc(panicPrefixes, func(prefix []byte) bool { return bytes.HasPrefix(text, prefix) }) {
			r.lastWords, r.panicking = r.lastWords[:0], true
			if n := len(r.Text); n > 0 && r.Text[n-1] != '\n' {
				r.Text = append(r.Text, '\n')
			}
		} else if !r.panicking && !r.midLine {
			r.lastWords = r.lastWords[:0]
		}
		copied = min(len(text), maxReason-len(r.lastWords))
		r.lastWords, r.midLine = append(r.lastWords, text[:copied]...), text[len(text)-1] != '\n'
	}
	if r.panicking {
		limit *= 2
	}
	kept := min(len(text), max(0, limit-len(r.Text)))
	r.Text, r.Dropped = append(r.Text, text[:kept]...), r.Dropped+int64(len(text)-kept)
	return copied + kept
}

func (r *capture) noteStack(stack []uint32) {
	if !r.panicking || !bytes.Contains(r.Text, []byte("\ngoroutine ")) { // or Go has printed its own, with files and lines
		r.Stack = stack
	}
}

// LastWords is a trap that is told in the guest's own output. Only those who may read the service's log may be given its text.
type LastWords struct {
	Cause error // the trap, with nothing of that output
	Line  string
}

func (e LastWords) Error() string { return fmt.Sprintf("%v: %s", ErrTrap, e.Line) }
func (e LastWords) Unwrap() error { return e.Cause }

// trap prefers a panic's words to the bare cause, and so the last line of a guest that has ended by its own choice.
func (p *instance) trap(cause string, chosen bool) error {
	err := fmt.Errorf("%w: %s", ErrTrap, cause)
	if r := p.captured; r != nil && (r.panicking || chosen) {
		if line, _, _ := bytes.Cut(bytes.TrimSpace(r.lastWords), []byte("\n")); len(line) > 0 {
			return LastWords{err, readable(line)}
		}
	}
	return err
}
