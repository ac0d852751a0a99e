package sandbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

var serviceImports = map[string]hostFunc{
	"read_message": {"i:", (*instance).readMessage},
	"caller":       {"ii:i", (*instance).caller},
	"reject":       {"ii:", (*instance).reject},
	"get":          {"iiii:i", (*instance).get},
	"put":          {"iiii:", (*instance).put},
	"delete":       {"ii:", (*instance).delete},
	"next":         {"iiiiii:i", (*instance).next},
	"call":         {"iiiiiiiiii:i", (*instance).call},
	"call_by":      {"iiiiiiiiiiI:i", (*instance).callBy},
	"defer":        {":I", (*instance).deferReply},
	"defer_until":  {"Iiiii:I", (*instance).deferUntil},
	"reply_to":     {"Iii:i", (*instance).replyTo},
	"set_timer":    {"iiIiiii:", (*instance).setTimer},
	"cancel_timer": {"ii:", (*instance).cancelTimer},
	"fetch":        {"iiiiiiii:i", (*instance).fetch},
	"response":     {"ii:i", (*instance).response},
	"destroy":      {":", (*instance).destroy},
	"publish":      {"iiii:i", (*instance).publish},
}

// What imports return.
const (
	codeOK = iota
	codeUnknownAddress
	codeNoRoom
	codeTooLarge
	codeNoTicket

	notFound = math.MaxUint32 // -1
)

var (
	errBadAddress = fmt.Errorf("%w: out of bounds memory access", ErrTrap)
	errNoMessage  = fmt.Errorf("%w: only a handler may use the service's store, calls or timers", ErrTrap)
	errNoInstance = fmt.Errorf("%w: only an instance of a class can destroy itself", ErrTrap)
	errBadDefer   = fmt.Errorf("%w: only a call's handler may defer its reply, and only once", ErrTrap)
)

func tooLarge(what string, size, limit int) error {
	return fmt.Errorf("%w: %s of %d bytes is %w: the limit is %d", ErrTrap, what, size, ErrTooLarge, limit)
}

// abort ends the run from inside an import. The engine catches the panic.
func (p *instance) abort(cause error) {
	if p.failure == nil {
		p.failure = cause
	}
	p.aborted = true
	panic(cause)
}

func (p *instance) must(err error) {
	if err != nil {
		p.abort(err)
	}
}

func (p *instance) charge(price int64) {
	if !p.pay(price) {
		p.abort(ErrOutOfFuel)
	}
}

// use pays for a use of the Host that hands it so many bytes to keep.
func (p *instance) use(price int64, bytes int) Host {
	if p.host == nil {
		p.abort(errNoMessage)
	}
	p.charge(price + int64(bytes)*priceByteOut)
	return p.host
}

// accessPrice returns the price of one more get, put or delete. Whether a key is cached differs between replicas, and
// a price may not. So a handler's first few keys are taken to be cached, unless the service is too large for that, and
// the others are not. That bounds the time which one handler can spend on the disk.
func (p *instance) accessPrice() int64 {
	if p.accesses++; p.accesses <= cachedAccesses && p.message != nil && !p.message.Uncached {
		return priceCached
	}
	return max(priceUncached, p.largest()/bytesPerAccessPrice)
}

// seekPrice returns the price of one more next. One that goes on from the last has its blocks in hand, but for
// those of values that its key had before.
func (p *instance) seekPrice(from, to []byte) int64 {
	if s := &p.scan; s.open && bytes.Equal(from, s.from) && bytes.Equal(to, s.to) {
		return max(priceSeek, p.largest()/bytesPerAccessPrice)
	}
	return max(priceSeek, p.largest()/bytesPerSeekPrice)
}

func (p *instance) largest() int64 {
	if p.message == nil {
		return 0
	}
	return int64(p.message.Largest)
}

// input returns the bytes named by the first two of args, an address and a size.
func (p *instance) input(args []uint64) []byte {
	b, ok := p.memory.read(uint32(args[0]), uint32(args[1]))
	if !ok {
		p.abort(errBadAddress)
	}
	return b
}

func (p *instance) limited(args []uint64, what string, limit int) []byte {
	b := p.input(args)
	if len(b) > limit {
		p.abort(tooLarge(what, len(b), limit))
	}
	return b
}

// output pays for size bytes at a guest's address, and returns them to be filled in.
func (p *instance) output(address uint64, size int) []byte {
	p.charge(int64(size) * priceByteIn)
	b, ok := p.memory.write(uint32(address), uint32(size))
	if !ok {
		p.abort(errBadAddress)
	}
	return b
}

// offer returns size bytes of the buffer named by args, or false if it is too
// small. The guest pays either way, as the host has fetched them.
func (p *instance) offer(args []uint64, size int) ([]byte, bool) {
	if uint32(size) > uint32(args[1]) {
		p.charge(int64(size) * priceByteIn)
		return nil, false
	}
	return p.output(args[0], size), true
}

// codeOf turns a refusal into its code. Any other error ends the run.
func (p *instance) codeOf(err error) uint64 {
	switch {
	case err == nil:
	case errors.Is(err, ErrUnknownAddress):
		return codeUnknownAddress
	case errors.Is(err, ErrNoRoom):
		return codeNoRoom
	case errors.Is(err, ErrTooLarge):
		return codeTooLarge
	case errors.Is(err, ErrNoTicket):
		return codeNoTicket
	default:
		p.abort(err)
	}
	return codeOK
}

func (p *instance) readMessage(args []uint64) {
	p.use(0, 0)
	encode(p.output(args[0], int(encodedSize(p.message))), p.message)
}

func (p *instance) caller(args []uint64) {
	p.use(0, 0)
	identity := p.message.Identity
	if b, ok := p.offer(args, len(identity)); ok {
		copy(b, identity)
	}
	args[0] = uint64(len(identity))
}

// reject lets the guest return by itself, which costs far less than unwinding it.
func (p *instance) reject(args []uint64) {
	if reason := p.input(args); p.failure == nil {
		p.failure = Reject(readable(reason))
	}
}

func (p *instance) get(args []uint64) {
	key := p.limited(args, "a key", MaxKey)
	value, ok := p.use(p.accessPrice(), len(key)).Get(key)
	if !ok {
		args[0] = notFound
		return
	}
	if b, ok := p.offer(args[2:], len(value)); ok {
		copy(b, value)
	}
	args[0] = uint64(len(value))
}

func (p *instance) put(args []uint64) {
	key, value := p.limited(args, "a key", MaxKey), p.limited(args[2:], "a value", MaxValue)
	p.must(p.use(p.accessPrice(), len(key)+len(value)).Put(key, value))
}

func (p *instance) delete(args []uint64) {
	key := p.limited(args, "a key", MaxKey)
	p.must(p.use(p.accessPrice(), len(key)).Delete(key))
}

func (p *instance) next(args []uint64) {
	// A bound may be one byte longer than a key, to name the key's successor.
	from, to := p.limited(args, "a bound", MaxKey+1), p.limited(args[2:], "a bound", MaxKey+1)
	key, value, ok := p.use(p.seekPrice(from, to), len(from)+len(to)).Next(from, to)
	if p.scan.open = ok && len(key) <= MaxKey; !p.scan.open { // see Publisher
		args[0] = notFound
		return
	}
	p.scan.from, p.scan.to = append(append(p.scan.from[:0], key...), 0), append(p.scan.to[:0], to...)
	size := 4 + len(key) + len(value)
	if b, ok := p.offer(args[4:], size); ok {
		copy(b[4:], key) // first, as it may alias the guest's own bound
		copy(b[4+len(key):], value)
		binary.LittleEndian.PutUint32(b, uint32(len(key)))
	}
	args[0] = uint64(size)
}

func (p *instance) call(args []uint64)   { p.makeCall(args, 0) }
func (p *instance) callBy(args []uint64) { p.makeCall(args, int64(args[10])) }

func (p *instance) makeCall(args []uint64, deadline int64) {
	address, method, body := p.input(args), p.input(args[2:]), p.input(args[4:])
	onOutcome, context := p.input(args[6:]), p.input(args[8:])
	if max(len(address), len(method), len(onOutcome)) > MaxName || len(body) > MaxBody || len(context) > MaxContext {
		args[0] = codeTooLarge
		return
	}
	h := p.use(priceEffect, len(address)+len(method)+len(body)+len(onOutcome)+len(context))
	if string(address) == OutsideAddress { // or a service that calls whatever it is told to could be made to send requests
		args[0] = codeUnknownAddress
		return
	}
	args[0] = p.codeOf(h.Call(address, method, body, onOutcome, context, deadline))
}

// useToDefer is use for the one deferral that a call's handler may make.
func (p *instance) useToDefer(price int64, bytes int) Host {
	h := p.use(price, bytes)
	if !p.message.Kind.isAnswered() || p.deferred { // a query's host says why it may not
		p.abort(errBadDefer)
	}
	p.deferred = true
	return h
}

func (p *instance) deferReply(args []uint64) {
	ticket, err := p.useToDefer(priceEffect, 0).Defer()
	p.must(err)
	args[0] = ticket
}

// deferUntil costs as much as a deferred reply and a timer.
func (p *instance) deferUntil(args []uint64) {
	method, body := p.limited(args[1:], "a method's name", MaxName), p.limited(args[3:], "a timeout's body", MaxContext)
	ticket, err := p.useToDefer(2*priceEffect, len(method)+len(body)).DeferUntil(int64(args[0]), method, body)
	p.must(err)
	args[0] = ticket
}

func (p *instance) replyTo(args []uint64) {
	body := p.input(args[1:])
	if len(body) > MaxBody {
		args[0] = codeTooLarge
		return
	}
	args[0] = p.codeOf(p.use(priceEffect, len(body)).ReplyTo(args[0], body))
}

func (p *instance) setTimer(args []uint64) {
	name, at := p.limited(args, "a timer's name", MaxName), int64(args[2])
	method, body := p.limited(args[3:], "a method's name", MaxName), p.limited(args[5:], "a timer's body", MaxContext)
	p.must(p.use(priceEffect, len(name)+len(method)+len(body)).SetTimer(name, at, method, body))
}

func (p *instance) cancelTimer(args []uint64) {
	name := p.limited(args, "a timer's name", MaxName)
	p.must(p.use(priceEffect, len(name)).CancelTimer(name))
}

// A Destroyer is the Host of an instance of a class.
type Destroyer interface {
	// Destroy erases all that the instance has had so far. What the handler does afterwards begins a new one.
	Destroy() error
}

func (p *instance) destroy([]uint64) {
	h, ok := p.use(priceEffect, 0).(Destroyer)
	if !ok {
		p.abort(errNoInstance)
	}
	p.scan.open = false
	p.must(h.Destroy())
}
