package testservice

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"meridian/internal/sandbox"
)

// An instance of the simulation's class lists the calls that it has run in its present life. Everything that it stores, sets or
// attaches to a call names that life, and each handler checks all that it finds. So it notices whatever has leaked to it from another
// instance, or from a life of its own that has been destroyed.

const classMagic = "simulated class, edition "

// ClassModule returns the code of edition 1, or of edition 2, which needs ClassMigration.
func ClassModule(edition int) []byte { return []byte(classMagic + strconv.Itoa(edition)) }

// LoadClass reports false for any other code.
func LoadClass(code []byte) (sandbox.Program, bool) {
	edition, ok := bytes.CutPrefix(code, []byte(classMagic))
	return classProgram(edition), ok
}

// The methods of an instance. Each but InstanceRead takes a Request. InstanceRead and InstanceDestroy reply with the Life.
const (
	InstanceNote    = "note"
	InstanceRelay   = "relay" // it calls Request.To, and replies once that has
	InstanceArm     = "arm"   // it sets a timer
	InstanceDestroy = "destroy"
	InstanceRead    = "read"

	ClassMigration = "to edition 2"
	// Breach begins the reason for which an instance rejects all calls, once it has noticed a broken promise.
	Breach = "breach: "
)

// A Request is one call to an instance.
type Request struct {
	ID string
	To string
}

// Relayed returns the id of the call that a relay makes.
func Relayed(id string) string { return id + " relayed" }

// A Life is an instance from its first call until it is destroyed.
type Life struct {
	Address string
	Born    int64
	Calls   []string // their ids, in order
	Armed   bool     // its timer has yet to fire
	Waiting int      // its calls that have had no outcome
	Edition string
	Breach  string
}

func (l *Life) name() string { return l.Address + " since " + l.Calls[0] }

// paddingKeys is how many keys an instance may have beside its life's, so that some are erased in several pages.
const paddingKeys = 12

type classProgram string

type instanceRun struct {
	sandbox.Host
	*sandbox.Message
	life Life
}

func (edition classProgram) Run(h sandbox.Host, m *sandbox.Message, _ int64) (int64, error) {
	const fuel = 10 * sandbox.FuelPerMicrosecond
	r := &instanceRun{Host: h, Message: m}
	r.load()
	switch has := r.life.Edition; {
	case m.Kind == sandbox.KindMigration && has == "1" && edition == "2":
		r.life.Edition = "2"
		return fuel, r.save()
	case m.Kind == sandbox.KindMigration:
		r.breach("edition %s migrates data of edition %q", edition, has)
	case has != "" && has != string(edition):
		r.breach("edition %s finds data of edition %s", edition, has)
	}
	if m.Kind == sandbox.KindCall || m.Kind == sandbox.KindQuery {
		return fuel, r.call(string(edition))
	}
	return fuel, r.continueWork()
}

func (r *instanceRun) breach(format string, args ...any) {
	if r.life.Breach == "" {
		r.life.Breach = r.Self + ": " + fmt.Sprintf(format, args...)
	}
}

func (r *instanceRun) load() {
	if value, ok := r.Get([]byte("life")); ok && (json.Unmarshal(value, &r.life) != nil || r.life.Address != r.Self) {
		r.breach("its life is %s", value)
	}
	found := 0
	for key, value, ok := r.Next(nil, nil); ok; key, value, ok = r.Next(append(bytes.Clone(key), 0), nil) {
		if string(key) == "life" {
			continue
		}
		if found++; len(r.life.Calls) == 0 || string(value) != r.life.name() {
			r.breach("it finds the pair %q, %q", key, value)
		}
	}
	if found != min(len(r.life.Calls), paddingKeys) {
		r.breach("it has %d keys after %d calls", found, len(r.life.Calls))
	}
}

func (r *instanceRun) save() error {
	value, _ := json.Marshal(r.life)
	return r.Put([]byte("life"), value)
}

func (r *instanceRun) call(edition string) error {
	var request Request
	if r.life.Breach != "" {
		return sandbox.Reject(Breach + r.life.Breach)
	} else if string(r.Method) == InstanceRead {
		return r.replyWithLife()
	} else if json.Unmarshal(r.Body, &request) != nil || r.Caller != "" && r.Caller != request.To {
		return sandbox.Reject(fmt.Sprintf("%s%s is sent %s by %q", Breach, r.Self, r.Body, r.Caller))
	}
	if len(r.life.Calls) == 0 {
		r.life = Life{Address: r.Self, Born: r.Now, Edition: edition}
	}
	r.life.Calls = append(r.life.Calls, request.ID)
	name := r.life.name()
	if err := r.Put(fmt.Append(nil, "padding ", len(r.life.Calls)%paddingKeys), []byte(name)); err != nil {
		return err
	}
	switch string(r.Method) {
	case InstanceDestroy:
		if err := r.Host.(sandbox.Destroyer).Destroy(); err != nil {
			return err
		}
		return r.replyWithLife()
	case InstanceRelay:
		return r.relay(request)
	case InstanceArm:
		r.life.Armed = true
		if err := r.SetTimer([]byte("alarm"), r.Now+int64(r.Seed%uint64(time.Second)), []byte("ring"), []byte(name)); err != nil {
			return err
		}
	}
	return r.save()
}

func (r *instanceRun) replyWithLife() error {
	reply, _ := json.Marshal(r.life)
	return r.Reply(reply)
}

func (r *instanceRun) relay(request Request) error {
	ticket, err := r.Defer()
	if err != nil {
		return err
	}
	if r.life.Waiting == 0 && r.ReplyTo(ticket-1, nil) != sandbox.ErrNoTicket {
		return sandbox.Reject(Breach + r.Self + " can answer a call that it has not deferred")
	}
	body, _ := json.Marshal(Request{Relayed(request.ID), r.Self})
	if err := r.Call([]byte(request.To), []byte(InstanceNote), body, []byte("relayed"), fmt.Appendf(nil, "%d|%s|%s", ticket, request.To, r.life.name()), 0); err != nil {
		return sandbox.Reject(err.Error())
	}
	r.life.Waiting++
	return r.save()
}

// continueWork takes a timer or an outcome. Neither has a caller to tell of a breach, so that is stored.
func (r *instanceRun) continueWork() error {
	context := strings.Split(string(r.Context), "|")
	switch {
	case len(r.life.Calls) == 0:
		r.life.Address = r.Self
		r.breach("it has no life, and gets %s %q %q", r.Method, r.Context, r.Body)
	case r.Kind == sandbox.KindTimer && r.life.Armed && string(r.Body) == r.life.name():
		r.life.Armed = false
	case r.Kind == sandbox.KindOutcome && len(context) == 3 && context[1] == r.Caller && context[2] == r.life.name() && r.Status == sandbox.Replied:
		ticket, _ := strconv.ParseUint(context[0], 10, 64)
		r.life.Waiting--
		if err := r.ReplyTo(ticket, nil); err != nil && err != sandbox.ErrNoTicket { // its client may have left
			return err
		}
	default:
		r.breach("it gets %s %q %q from %q", r.Method, r.Context, r.Body, r.Caller)
	}
	return r.save()
}
