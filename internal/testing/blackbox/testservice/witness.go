// Package testservice is a service that writes down everything that happens to it, in a ledger of chained entries.
//
// Each reply is a receipt for the ledger so far. So one reading of the ledger at the end shows whether every
// reply came from the same history, and what ran, how often and in what order. A body begins "ID ATTEMPT":
//
//	note                                 enters the call
//	peek                                 changes nothing
//	fail, trap                           write, call and set a timer, and then return an error, or panic
//	later  MS                            replies from a timer
//	await  MS                            replies when the time that it has given DeferUntil is up
//	stumble ADDRESS MS                   sets a timer and makes a call, whose handlers write and then trap for so long
//	spin                                 writes, and runs until its fuel ends
//	never                                defers its reply for 2 minutes, and gives none
//	relay  ADDRESS COUNT METHOD [MORE]   makes COUNT calls, and replies on the outcome of the last
//	hurry  ADDRESS COUNT MS              likewise, and each call is a "note" whose deadline is so far from now
//	bulk   ADDRESS COUNT BYTES           as relay, and each call is a "carry" with a payload of that size
//	carry  PAYLOAD                       enters the call, and rejects it if the payload has changed on its way
//	hoard  PAYLOAD                       likewise, and stores the payload
//	shout  BYTES                         enters the call, and pads its reply to that size
//	toil   STEPS                         enters the call, and computes for a while
//	gorge, sink                          write, and take memory or stack until they are stopped
//	pry                                  changes nothing, and replies with what it finds of the machine and of earlier calls
//
// Its migration "count" lengthens the value of the key "migrations" by a byte. "botch" does that too, and then fails.
package testservice

import (
	"bytes"
	"errors"
	"strconv"
	"strings"
	"syscall"
	"time"

	"meridian/sdk"
)

// Service is the witness.
var Service = sdk.Service{
	Calls: sdk.Calls{
		"note": note, "peek": peek, "fail": fail, "trap": trap, "later": later, "never": never, "relay": relay,
		"hurry": hurry, "bulk": bulk, "carry": carry, "hoard": hoard, "stumble": stumble, "spin": spin, "shout": shout, "toil": toil,
		"gorge": gorge, "sink": sink, "pry": pry, "await": await,
		"fill": fill, "audit": audit, "read": read, "drop": drop, "pending": pending,
	},
	Outcomes:   sdk.Outcomes{"outcome": outcome, "limp": limpOutcome},
	Timers:     sdk.Timers{"fire": fire, "limp": limpTimer},
	Timeouts:   sdk.Timeouts{"due": due, "never": giveUp},
	Migrations: sdk.Migrations{"count": count, "botch": botch},
}

// Excuse is in the reason of each reject that the witness itself asks for.
const Excuse = "as-asked"

func head(c *sdk.Context) Receipt {
	stored, _ := c.Get("head")
	r, _ := ParseReceipt(string(stored))
	return r
}

func enter(c *sdk.Context, kind, id, peer, detail string) Receipt {
	e := Entry{kind, id, peer, c.Now(), c.Random(), strings.ReplaceAll(detail, "\n", " ")}
	r := head(c).After(e)
	c.Put(Key("e", r.Position), []byte(e.String()))
	c.Put("head", []byte(r.String()))
	churn(c, r)
	return r
}

// begin enters the current call, and returns the words of its body that follow the attempt.
func begin(c *sdk.Context, body []byte) (id, receipt string, more []string) {
	words := strings.Fields(string(body))
	return words[0], enter(c, Ran, words[0], c.Caller(), words[1]).String(), words[2:]
}

func note(c *sdk.Context, body []byte) ([]byte, error) {
	_, receipt, _ := begin(c, body)
	return []byte(receipt), nil
}

func peek(c *sdk.Context, _ []byte) ([]byte, error) { return []byte(head(c).String()), nil }

func fail(c *sdk.Context, body []byte) ([]byte, error) {
	id, _, _ := begin(c, body)
	c.SetTimer(id, c.Now(), "fire", []byte(id+"-undone"))
	return nil, errors.Join(errors.New(Excuse), c.Send(c.Self(), "note", []byte(id+"-undone 0")))
}

func trap(c *sdk.Context, body []byte) ([]byte, error) {
	_, _ = fail(c, body)
	panic(Excuse)
}

func never(c *sdk.Context, body []byte) ([]byte, error) {
	begin(c, body)
	c.DeferUntil(c.Now()+int64(2*time.Minute), "never", nil)
	return nil, nil
}

func giveUp(*sdk.Context, sdk.Ticket, []byte) ([]byte, error) { return nil, errors.New(Excuse) }

// later also sets two timers that must never fire: one is cancelled, and one replaced.
func later(c *sdk.Context, body []byte) ([]byte, error) {
	id, receipt, more := begin(c, body)
	ms, _ := strconv.ParseInt(more[0], 10, 64)
	at := c.Now() + ms*1e6
	enter(c, Set, id, "", strconv.FormatInt(at, 10))
	c.SetTimer(id+"-decoy", at+1e6, "fire", []byte(id+"-decoy"))
	c.SetTimer(id, c.Now(), "fire", []byte(id+"-replaced"))
	c.SetTimer(id, at, "fire", []byte(id+" "+postpone(c, receipt)))
	c.Put("p"+id, nil)
	return nil, nil
}

func fire(c *sdk.Context, body []byte) error {
	id, promise, _ := strings.Cut(string(body), " ")
	enter(c, Fired, id, "", "")
	c.CancelTimer(id + "-decoy")
	c.Delete("p" + id)
	answer(c, promise)
	return nil
}

func await(c *sdk.Context, body []byte) ([]byte, error) {
	_, receipt, more := begin(c, body)
	ms, _ := strconv.ParseInt(more[0], 10, 64)
	at := c.Now() + ms*1e6
	c.DeferUntil(at, "due", []byte(strconv.FormatInt(at, 10)+" "+receipt))
	return nil, nil
}

func due(c *sdk.Context, _ sdk.Ticket, body []byte) ([]byte, error) {
	word, receipt, _ := strings.Cut(string(body), " ")
	if at, _ := strconv.ParseInt(word, 10, 64); c.Now() < at {
		receipt = "the timeout came early"
	}
	return []byte(receipt), nil
}

func count(c *sdk.Context) error {
	marks, _ := c.Get("migrations")
	c.Put("migrations", []byte(string(marks)+"|"))
	return nil
}

func botch(c *sdk.Context) error { return errors.Join(count(c), errors.New(Excuse)) }

func stumble(c *sdk.Context, body []byte) ([]byte, error) {
	id, receipt, more := begin(c, body)
	ms, _ := strconv.ParseInt(more[1], 10, 64)
	until := strconv.FormatInt(c.Now()+ms*1e6, 10)
	enter(c, Set, id, "", until)
	c.SetTimer(id, c.Now(), "limp", []byte(until+" "+id))
	c.Put("p"+id, nil)

	id = c.Self() + "#" + strconv.Itoa(head(c).Position+1)
	if err := c.Call(more[0], "note", []byte(id+" 0"), "limp", []byte(until+" "+id)); err != nil {
		enter(c, Refused, id, more[0], err.Error())
	} else {
		enter(c, Sent, id, more[0], "note")
		c.Put("p"+id, nil)
	}
	return []byte(receipt), nil
}

// limp takes "TIME ID". It traps until that time, and then returns the ID.
func limp(c *sdk.Context, body []byte) []byte {
	text, id, _ := strings.Cut(string(body), " ")
	if until, _ := strconv.ParseInt(text, 10, 64); c.Now() < until {
		_, _ = trap(c, []byte(id+"-undone 0"))
	}
	return []byte(id)
}

func limpTimer(c *sdk.Context, body []byte) error { return fire(c, limp(c, body)) }

func limpOutcome(c *sdk.Context, o sdk.Outcome) error {
	o.Context = limp(c, o.Context)
	return outcome(c, o)
}

// spin misses the processor's cache at each step, so that its fuel lasts long.
func spin(c *sdk.Context, body []byte) ([]byte, error) {
	begin(c, body)
	memory := make([]byte, 8<<20)
	for x := uint32(1); ; x = x*1664525 + 1013904223 + uint32(memory[x>>9]) {
		memory[x>>9]++
	}
}

func relay(c *sdk.Context, body []byte) ([]byte, error) {
	_, receipt, more := begin(c, body)
	count, _ := strconv.Atoi(more[1])
	send(c, receipt, more[0], more[2], count, strings.Join(more[3:], " "), 0)
	return nil, nil
}

func hurry(c *sdk.Context, body []byte) ([]byte, error) {
	_, receipt, more := begin(c, body)
	count, _ := strconv.Atoi(more[1])
	ms, _ := strconv.ParseInt(more[2], 10, 64)
	send(c, receipt, more[0], "note", count, "", c.Now()+ms*1e6)
	return nil, nil
}

func bulk(c *sdk.Context, body []byte) ([]byte, error) {
	_, receipt, more := begin(c, body)
	count, _ := strconv.Atoi(more[1])
	size, _ := strconv.Atoi(more[2])
	send(c, receipt, more[0], "carry", count, string(Payload(size)), 0)
	return nil, nil
}

func carry(c *sdk.Context, body []byte) ([]byte, error) {
	words := bytes.SplitN(body, []byte(" "), 3)
	if !bytes.Equal(words[2], Payload(len(words[2]))) {
		return nil, errors.New("the payload has changed")
	}
	return note(c, body[:len(body)-len(words[2])])
}

func shout(c *sdk.Context, body []byte) ([]byte, error) {
	_, receipt, more := begin(c, body)
	size, _ := strconv.Atoi(more[0])
	return append([]byte(receipt+padding), Payload(size-len(receipt+padding))...), nil
}

const padding = " padded "

// Unpad returns a reply without the padding of a shout, or says that the padding has changed.
func Unpad(reply []byte) string {
	receipt, payload, padded := bytes.Cut(reply, []byte(padding))
	if padded && !bytes.Equal(payload, Payload(len(payload))) {
		return "the padding has changed"
	}
	return string(receipt)
}

func toil(c *sdk.Context, body []byte) ([]byte, error) {
	_, receipt, more := begin(c, body)
	steps, _ := strconv.Atoi(more[0])
	x := c.Random()
	for range steps {
		x = x*6364136223846793005 + x>>33
	}
	c.Put("toil", strconv.AppendUint(nil, x, 16))
	return []byte(receipt), nil
}

var gorged [][]byte

func gorge(c *sdk.Context, body []byte) ([]byte, error) {
	begin(c, body)
	for {
		gorged = append(gorged, make([]byte, 16<<20))
	}
}

func sink(c *sdk.Context, body []byte) ([]byte, error) {
	begin(c, body)
	var deeper func(int) int
	deeper = func(depth int) int { return deeper(depth+1) + depth }
	return []byte{byte(deeper(0))}, nil
}

var pried bool

func pry(*sdk.Context, []byte) ([]byte, error) {
	found := syscall.Environ()
	for _, path := range []string{"/", ".", "/etc/passwd", "node.pem"} {
		if _, err := syscall.Open(path, syscall.O_RDONLY, 0); err == nil {
			found = append(found, path)
		}
	}
	if pried {
		found = append(found, "a variable")
	}
	pried = true
	return []byte(strings.Join(found, " ")), nil
}

func hoard(c *sdk.Context, body []byte) ([]byte, error) {
	c.Put(Key("h", head(c).Position), body)
	return carry(c, body)
}

// send makes so many calls, and gives the current call its receipt on the outcome of the last. It names each call
// after the position of its entry, so the names of one caller's calls give their order. The entry has the
// method, and then the deadline unless that is 0.
func send(c *sdk.Context, receipt, to, method string, count int, args string, deadline int64) {
	promise, detail := postpone(c, receipt), method
	if deadline != 0 {
		detail += " " + strconv.FormatInt(deadline, 10)
	}
	for i := 1; i <= count; i++ {
		id := c.Self() + "#" + strconv.Itoa(head(c).Position+1)
		mine := ""
		if i == count {
			mine = promise
		}
		err := c.CallBy(deadline, to, method, []byte(id+" 0 "+args), "outcome", []byte(id+" "+mine))
		if err != nil {
			enter(c, Refused, id, to, err.Error())
			answer(c, mine)
			continue
		}
		enter(c, Sent, id, to, detail)
		c.Put("p"+id, nil)
	}
}

func outcome(c *sdk.Context, o sdk.Outcome) error {
	id, promise, _ := strings.Cut(string(o.Context), " ")
	kinds := [...]string{sdk.Replied: Replied, sdk.Rejected: Rejected, sdk.NoReply: NoReply, sdk.Lost: Lost}
	enter(c, kinds[o.Status], id, c.Caller(), Unpad(o.Body))
	c.Delete("p" + id)
	answer(c, promise)
	return nil
}

// postpone defers the current call, and returns what answer needs to give it this reply.
func postpone(c *sdk.Context, reply string) string {
	return strconv.FormatUint(uint64(c.Defer()), 10) + " " + reply
}

func answer(c *sdk.Context, promise string) {
	if number, reply, ok := strings.Cut(promise, " "); ok {
		ticket, _ := strconv.ParseUint(number, 10, 64)
		_ = c.ReplyTo(sdk.Ticket(ticket), []byte(reply)) // after the deadline the caller has its outcome already
	}
}

// pending replies with the name of a call or timer that the witness still waits for, if there is one.
func pending(c *sdk.Context, _ []byte) ([]byte, error) {
	for name := range c.Scan("p", "q") {
		return []byte(name[1:]), nil
	}
	return nil, nil
}

// read takes "FROM TO", and replies with the entries at those positions, a line each.
func read(c *sdk.Context, body []byte) (reply []byte, _ error) {
	from, to := span(body)
	for _, line := range c.Scan(Key("e", from), Key("e", to)) {
		reply = append(append(reply, line...), '\n')
	}
	return reply, nil
}

// drop takes "FROM TO", and deletes the entries at those positions. The chain goes on from the head.
func drop(c *sdk.Context, body []byte) ([]byte, error) {
	from, to := span(body)
	for position := from; position < to; position++ {
		c.Delete(Key("e", position))
	}
	return nil, nil
}
