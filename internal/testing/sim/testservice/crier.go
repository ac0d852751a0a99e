package testservice

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	"meridian/internal/sandbox"
)

// A crier publishes what its callers ask for. Each event names the run of the handler that has made it, and the event before it on
// its topic. So a listener can tell by itself whether it has missed one, or has been sent one of a run that did not count.

// CrierModule is its code, for a plain service or a class.
var CrierModule = []byte("simulated crier")

// LoadCrier reports false for any other code.
func LoadCrier(code []byte) (sandbox.Program, bool) { return crier{}, bytes.Equal(code, CrierModule) }

// A Cry is the body of a call to a crier, which replies with the name of its run.
type Cry struct {
	ID, Topic string
	Events    int
	Padding   []byte
	Fails     bool // after it has published
	Destroys  bool // its instance, before it publishes
}

// A Notice is the first line of an event. The padding follows.
type Notice struct {
	Cry, Run    string
	Name, After string // its own, and that of the event before it
	Padding     []byte
}

// ReadNotice reports false if an event is not as it was published.
func ReadNotice(event []byte) (n Notice, whole bool) {
	line, padding, _ := bytes.Cut(event, []byte("\n"))
	err := json.Unmarshal(line, &n)
	return n, err == nil && bytes.Equal(padding, n.Padding)
}

type crier struct{}

func (crier) Run(h sandbox.Host, m *sandbox.Message, _ int64) (fuel int64, err error) {
	fuel = 10 * sandbox.FuelPerMicrosecond
	var c Cry
	if err := json.NewDecoder(bytes.NewReader(m.Body)).Decode(&c); err != nil { // a wide seed pads it
		return fuel, err
	}
	if c.Destroys && strings.Contains(m.Self, "@") {
		err = h.(sandbox.Destroyer).Destroy()
	}
	run := fmt.Sprint(c.ID, " at ", m.Now)
	for i := 0; i < c.Events && err == nil; i++ {
		last, _ := h.Get([]byte(c.Topic))
		n := Notice{Cry: c.ID, Run: run, Name: fmt.Sprint(run, ", event ", i), After: string(last), Padding: c.Padding}
		line, _ := json.Marshal(n)
		if err = h.Put([]byte(c.Topic), []byte(n.Name)); err == nil {
			err = h.(sandbox.Publisher).Publish([]byte(c.Topic), append(append(line, '\n'), c.Padding...))
		}
	}
	if err != nil {
		return fuel, err
	} else if c.Fails {
		return fuel, sandbox.Reject(AsAsked)
	}
	return fuel, h.Reply([]byte(run))
}
