package testservice

import (
	"encoding/binary"
	"errors"
	"unsafe"

	"meridian/sdk"
)

// Service is the witness. A call between services runs two of its handlers on every replica, and their
// cost is charged to the grid, so they allocate nothing.
var Service = sdk.Service{
	Calls:    sdk.Calls{MethodCall: call, MethodDrive: drive, MethodFill: fill, MethodAudit: audit},
	Queries:  sdk.Queries{MethodQuery: query},
	Outcomes: sdk.Outcomes{onGather: gather, onRelay: relay},
}

const (
	onGather = "g"
	onRelay  = "r"
)

// What the service stores.
const (
	headKey     = "h" // four words: calls run, chain, seed, and the size of a value
	drivePrefix = 'd' // and a ticket: how many results are still to come, and those that have
	valuePrefix = 'v' // and a key's number
	strayKey    = "x" // an outcome came that nothing was waiting for; an audit will trip over this
)

var errMalformed = errors.New("malformed request")

// scratch is memory that needs no allocating. The host copies whatever it is given.
var scratch struct {
	key     [9]byte
	context [47]byte
	reply   [200]byte
	bulk    [3840]byte
	sink    uint64
}

func valueKey(key uint32) string {
	scratch.key[0] = valuePrefix
	binary.BigEndian.PutUint32(scratch.key[1:], key)
	return unsafe.String(&scratch.key[0], 5)
}

func driveKey(ticket uint64) string {
	scratch.key[0] = drivePrefix
	binary.LittleEndian.PutUint64(scratch.key[1:], ticket)
	return unsafe.String(&scratch.key[0], 9)
}

// call runs a Request.
func call(c *sdk.Context, body []byte) ([]byte, error) {
	head, found := c.Get(headKey)
	if !found && c.Key() != "" {
		head = begin(c)
	}
	if len(head) != 32 {
		return nil, errors.New(Damaged + "the head of the chain is missing")
	}
	le := binary.LittleEndian
	position, prior := le.Uint64(head)+1, le.Uint64(head[8:])
	values := Values{le.Uint64(head[16:]), int(le.Uint64(head[24:]))}
	le.PutUint64(head, position)
	le.PutUint64(head[8:], Link(prior, Sum(body)))
	c.Put(headKey, head)
	receipt := le.AppendUint64(binary.AppendUvarint(scratch.reply[:0], position), prior)

	r := Reader{Rest: body}
	compute(r.word(), r.uint())
	writes := r.uint()
	for i := uint64(0); i < writes && !r.Bad; i++ {
		key := uint32(r.uint())
		c.Put(valueKey(key), values.Value(scratch.bulk[:], key, position))
	}
	if writes == 0 {
		value, _ := c.Get(valueKey(uint32(r.uint())))
		var stamp [8]byte // a value that is missing has a stamp that no version has
		copy(stamp[:], value)
		receipt = append(receipt, stamp[:]...)
	}
	onward := Reader{Rest: r.bytes()}
	if r.Bad {
		return nil, errMalformed
	}
	if len(onward.Rest) == 0 {
		return receipt, nil
	}
	ticket := c.Defer()
	context := append(le.AppendUint64(scratch.context[:0], uint64(ticket)), receipt...)
	if err := step(c, &onward, onRelay, context); err != nil {
		return nil, c.ReplyTo(ticket, Result{0, Refused, []byte(err.Error())}.append(receipt))
	}
	return nil, nil
}

// query reads the head before it computes, and the value afterwards. So entries that are applied meanwhile would show.
func query(c *sdk.Context, body []byte) ([]byte, error) {
	var words [24]byte // the position, the chain and the stamp. An instance that has had no call has none
	head, _ := c.Get(headKey)
	copy(words[:16], head)
	r := Reader{Rest: body}
	compute(r.word(), r.uint())
	writes, key := r.uint(), uint32(r.uint())
	if r.Bad || writes > 0 {
		return nil, errMalformed
	}
	value, _ := c.Get(valueKey(key))
	copy(words[16:], value)
	return append(binary.AppendUvarint(scratch.reply[:0], binary.LittleEndian.Uint64(words[:])), words[8:]...), nil
}

// begin gives an instance that has not been filled one value, and returns its head. Its key is RANK-VALUE_BYTES.
func begin(c *sdk.Context) []byte {
	var numbers [2]uint64
	at := 0
	for _, digit := range []byte(c.Key()) {
		if digit == '-' {
			at = 1
		} else {
			numbers[at] = 10*numbers[at] + uint64(digit-'0')
		}
	}
	values := Values{InstanceSeed(numbers[0]), int(numbers[1])}
	c.Put(valueKey(0), values.Value(scratch.bulk[:], 0, 0))
	return appendWords(c.Buffer(32), 0, values.Seed, values.Seed, uint64(values.Bytes))
}

// compute is the work of a call. Each round needs the last one's result, so none can be skipped.
func compute(x, rounds uint64) {
	for range rounds {
		x = Mix(Mix(x))
	}
	scratch.sink = x
}

// step makes the next call that r names.
func step(c *sdk.Context, r *Reader, onOutcome string, context []byte) error {
	address, deadline := r.bytes(), int64(0)
	if len(address) == 0 {
		deadline, address = int64(r.word()), r.bytes()
	}
	size, request := r.uint(), r.bytes()
	if r.Bad || len(address) == 0 || len(request) < 8 {
		r.fail()
		return errMalformed
	}
	body := Pad(scratch.bulk[:], request, int(size))
	return c.CallBy(deadline, unsafe.String(&address[0], len(address)), MethodCall, body, onOutcome, context)
}

// relay answers a call whose step has ended. The context is its ticket and its receipt.
func relay(c *sdk.Context, o sdk.Outcome) error {
	reply := Result{0, Status(o.Status), o.Body}.append(append(scratch.bulk[:0], o.Context[8:]...))
	return c.ReplyTo(sdk.Ticket(binary.LittleEndian.Uint64(o.Context)), reply)
}

// drive takes all the steps in body, and replies once it has the result of each.
func drive(c *sdk.Context, body []byte) ([]byte, error) {
	ticket, le := c.Defer(), binary.LittleEndian
	context := le.AppendUint64(scratch.context[:0], uint64(ticket))
	record, waiting := scratch.reply[:2], uint16(0)
	r := Reader{Rest: body}
	for i := 0; len(r.Rest) > 0; i++ {
		if err := step(c, &r, onGather, le.AppendUint16(context, uint16(i))); err != nil {
			record = Result{i, Refused, []byte(err.Error())}.append(record)
		} else {
			waiting++
		}
	}
	switch {
	case r.Bad:
		return nil, errMalformed
	case waiting == 0:
		return nil, c.ReplyTo(ticket, record[2:])
	}
	le.PutUint16(record, waiting)
	c.Put(driveKey(uint64(ticket)), record)
	return nil, nil
}

// gather keeps the result of one of a drive call's steps. The context is the ticket and the step.
func gather(c *sdk.Context, o sdk.Outcome) error {
	le := binary.LittleEndian
	ticket := le.Uint64(o.Context)
	key := driveKey(ticket)
	record, _ := c.Get(key)
	if len(record) < 2 {
		c.Put(strayKey, o.Context)
		return nil
	}
	waiting := le.Uint16(record) - 1
	record = append(scratch.bulk[:0], record...)
	record = Result{int(le.Uint16(o.Context[8:])), Status(o.Status), o.Body}.append(record)
	if waiting > 0 {
		le.PutUint16(record, waiting)
		c.Put(key, record)
		return nil
	}
	c.Delete(key)
	// If the ticket has expired the generator has been told so, and the record must go all the same.
	_ = c.ReplyTo(sdk.Ticket(ticket), record[2:])
	return nil
}

func fill(c *sdk.Context, body []byte) ([]byte, error) {
	r := Reader{Rest: body}
	values, from, to := Values{r.word(), int(r.word())}, uint32(r.word()), uint32(r.word())
	if r.Bad {
		return nil, errMalformed
	}
	if from == 0 {
		c.Put(headKey, appendWords(nil, 0, values.Seed, values.Seed, uint64(values.Bytes)))
	}
	buffer := sized(scratch.bulk[:], values.Bytes)
	for key := from; key < to; key++ {
		c.Put(valueKey(key), values.Value(buffer, key, 0))
	}
	return nil, nil
}

func audit(c *sdk.Context, body []byte) ([]byte, error) {
	r := Reader{Rest: body}
	bound := func(key uint64) string {
		if key == 0 {
			return ""
		}
		return string([]byte(valueKey(uint32(key)))) // a copy: valueKey reuses its memory
	}
	from, to := bound(r.word()), bound(r.word())
	var keys, digest uint64
	for key, value := range c.Scan(from, to) {
		if key == headKey {
			continue
		}
		keys++
		if len(key) == 5 && key[0] == valuePrefix {
			digest += Digest(binary.BigEndian.Uint32([]byte(key[1:])), value)
		}
	}
	head, _ := c.Get(headKey)
	r = Reader{Rest: head}
	return appendWords(nil, r.word(), r.word(), keys, digest), nil
}
