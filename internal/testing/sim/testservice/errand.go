package testservice

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"

	"meridian/internal/protocol/outside"
	"meridian/internal/sandbox"
)

// The errand service makes one request to the outside for each call, and stores every outcome that it gets. It can be a class.

// ErrandModule is its code.
var ErrandModule = []byte("errands")

// Its methods. ErrandRun takes an Errand, and ErrandList replies with all that it has stored.
const (
	ErrandRun  = "run"
	ErrandList = "list"
)

// An Errand is one request.
type Errand struct {
	ID         string
	Host       string
	Secret     string // its name, or ""
	AtMostOnce bool
	Padding    int
	Timeout    time.Duration
	Fails      bool // the handler, after it has made the request

	// Run names the one run of the handler that has counted, and is the start of the request's body. A run that was undone, or whose
	// entry was replaced, has had another time.
	Run      string
	Outcomes []ErrandOutcome
}

// An ErrandOutcome is what an outcome's handler was given.
type ErrandOutcome struct {
	Status sandbox.Status
	Head   []byte
	Body   string // without its padding
}

// LoadErrands reports false for any other code.
func LoadErrands(code []byte) (sandbox.Program, bool) {
	return errands{}, bytes.Equal(code, ErrandModule)
}

type errands struct{}

func (errands) Run(h sandbox.Host, m *sandbox.Message, _ int64) (int64, error) {
	const fuel = 10 * sandbox.FuelPerMicrosecond
	var e Errand
	switch {
	case m.Kind == sandbox.KindOutcome:
		stored, _ := h.Get(m.Context)
		if json.Unmarshal(stored, &e) != nil {
			e.ID = string(m.Context) // which the audit finds
		}
		e.Outcomes = append(e.Outcomes, ErrandOutcome{m.Status, m.Response, string(bytes.TrimRight(m.Body, " "))})
	case string(m.Method) == ErrandList:
		var all []json.RawMessage
		for key, value, ok := h.Next(nil, nil); ok; key, value, ok = h.Next(append(bytes.Clone(key), 0), nil) {
			all = append(all, bytes.Clone(value))
		}
		reply, _ := json.Marshal(all)
		return fuel, h.Reply(reply)
	default:
		if err := json.NewDecoder(bytes.NewReader(m.Body)).Decode(&e); err != nil { // a wide seed adds to each body
			return fuel, err
		}
		if err := e.fetch(h, m); err != nil {
			return fuel, sandbox.Reject(err.Error())
		} else if e.Fails {
			return fuel, sandbox.Reject(AsAsked)
		}
	}
	value, _ := json.Marshal(e)
	return fuel, h.Put([]byte(e.ID), value)
}

func (e *Errand) fetch(h sandbox.Host, m *sandbox.Message) error {
	e.Run = fmt.Sprintf("%s of %s at %d", e.ID, m.Self, m.Now)
	r := outside.Request{Method: "POST", URL: "https://" + e.Host + "/", Timeout: e.Timeout, AtMostOnce: e.AtMostOnce}
	if e.Secret != "" {
		r.Headers = []outside.Header{{Name: "Authorization", Value: e.Secret, Secret: true}}
	}
	body := append([]byte(e.Run), bytes.Repeat([]byte(" "), e.Padding)...)
	return h.Call([]byte(sandbox.OutsideAddress), r.Encode(), body, []byte("done"), []byte(e.ID), 0)
}
