package sandbox

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"

	"meridian/internal/sandbox/rewrite"
)

// An instance is the Program of a compiled module.
type instance struct {
	runner     runner
	memory     memory
	globals    []byte // as they were saved
	inbox      struct{ address, size uint32 }
	imageTicks uint64
	args       [1]uint64
	hasQueries bool
	trouble    error // see TroubleOf
	run

	compiled *compiled // kept alive, for other instances to find
	free     func()
}

// A run is what the host knows of the message at hand.
type run struct {
	host     Host     // nil during initialisation
	message  *Message // likewise
	failure  error    // the first reason to discard the run
	aborted  bool     // an import has unwound the guest
	deferred bool
	random   *rand.ChaCha8 // nil until the guest asks
	accesses int           // of the store
	owed     int64         // fuel for the host's work, not yet taken from the guest's counter
	ticks    uint64        // readings of the monotonic clock
	captured *capture      // nil until the guest prints or traps
	scan     scan
}

// A scan has the bounds of a next that would go on from the last.
type scan struct {
	open     bool
	from, to []byte
}

// newInstance instantiates a module. Unless that has a snapshot, it initialises it and takes its image.
func newInstance(c *compiled) (*instance, error) {
	p := &instance{compiled: c}
	var freeRunner func()
	var own *image
	var err error
	if p.runner, freeRunner, err = c.instantiate(p); err != nil {
		return nil, err
	}
	p.hasQueries = c.exports(exportQueries)
	if c.start != nil {
		err = p.restore(c.start, c.image)
	} else if err = p.initialise(); err == nil {
		if own, err = newImage(usedPages(p.memory.guest)); err == nil {
			p.memory.keep(own)
		}
	}
	p.free = sync.OnceFunc(func() {
		freeRunner()
		own.close()
	})
	if err != nil {
		p.Close()
		return nil, err
	}
	runtime.AddCleanup(p, func(free func()) { free() }, p.free)
	return p, nil
}

// Bytes implements Resident.
func (p *instance) Bytes() (own, shared int) {
	return p.compiled.own + p.memory.residentBytes() + p.runner.bytes(), p.compiled.bytes
}

// Close implements Resident.
func (p *instance) Close() { p.free() }

// Trouble serves TroubleOf.
func (p *instance) Trouble() error { return p.trouble }

func (p *instance) initialise() error {
	if err := p.runner.begin(initFuel, creditPerFuel*initFuel); err != nil {
		return err
	}
	defer p.runner.end()
	defer p.memory.clearMeters()
	for _, name := range []string{rewrite.Start, exportInitialize, exportInbox, rewrite.Save} {
		if err := p.enter(name); p.trouble != nil {
			return p.trouble
		} else if err != nil {
			return invalid(fmt.Errorf("its initialisation failed: %w", err))
		}
		if name == exportInbox {
			p.inbox.address, p.inbox.size = unpack(p.args[0])
		}
	}
	if _, ok := p.memory.read(p.inbox.address, p.inbox.size); !ok {
		return invalid(errors.New("its initialisation failed: its inbox lies outside its memory"))
	}
	p.globals, p.imageTicks = bytes.Clone(p.memory.savedGlobals()[:p.compiled.globalsBytes]), p.ticks
	p.run = run{}
	return nil
}

// Run implements Program.
func (p *instance) Run(h Host, m *Message, fuel int64) (used int64, err error) {
	fuel = max(0, min(fuel, initFuel))
	if p.trouble == nil {
		p.trouble = p.runner.begin(fuel, creditPerFuel*fuel)
	}
	if p.trouble != nil {
		return fuel, p.trouble
	}
	p.run = run{host: h, message: m, ticks: p.imageTicks, scan: scan{from: p.scan.from, to: p.scan.to}}
	copy(p.memory.savedGlobals(), p.globals)
	err = p.deliver()
	p.host, p.message = nil, nil
	if p.captured != nil {
		p.handOverOutput(h)
	}
	left := p.runner.fuel() - p.owed - p.memory.reset()
	if len(p.memory.guest) > p.memory.imageSize {
		p.memory.releaseGrowth()
		p.trouble = cmp.Or(p.trouble, p.runner.shrink(p.memory.imageSize))
	}
	surcharges := creditPerFuel*fuel - max(0, p.runner.credit())
	p.runner.end()
	runtime.KeepAlive(p) // or its memory could be unmapped during the reset
	if p.trouble != nil {
		return fuel, p.trouble
	}
	if err == ErrTooDeep { // how far it got must make no difference: see halt.overflowed
		return fuel, err
	}
	if left < 0 {
		return fuel + surcharges, ErrOutOfFuel
	}
	return fuel - left + surcharges, err
}

// deliver runs the handler, and passes on its reply.
func (p *instance) deliver() error {
	if p.message.Kind == KindQuery && !p.hasQueries {
		return ErrNoQueries
	}
	size := encodedSize(p.message)
	if !p.pay(priceMessage + int64(size)*priceByteIn) {
		return ErrOutOfFuel
	}
	if size <= p.inbox.size {
		inbox, _ := p.memory.write(p.inbox.address, size)
		encode(inbox, p.message)
	}
	p.args[0] = uint64(size)
	if err := p.enter(exportHandle); lacksHandler(p.message, err) {
		return fmt.Errorf("%w: %s", ErrTrap, err)
	} else if err != nil {
		return err
	}
	if !p.message.Kind.isAnswered() || p.deferred {
		return nil
	}
	reply, ok := p.memory.read(unpack(p.args[0]))
	switch {
	case !ok:
		return errBadAddress
	case len(reply) > MaxBody:
		return tooLarge("a reply", len(reply), MaxBody)
	case !p.pay(int64(len(reply)) * priceByteOut):
		return ErrOutOfFuel
	}
	return p.host.Reply(reply)
}

// lacksHandler reports whether a guest has turned down a timer or an outcome because it doesn't know the method, as the SDK
// once did. That is not a handler's own error, which would end it.
func lacksHandler(m *Message, err error) bool {
	reason, rejected := err.(Reject)
	return rejected && !m.Kind.isAnswered() && (reason == "unknown method" || string(reason) == readable(append([]byte("unknown method "), m.Method...)))
}

// LacksMethod reports whether a run has ended with the words by which the ABI has a guest say that it doesn't know the method.
func LacksMethod(m *Message, err error) bool {
	return err != nil && (strings.HasSuffix(err.Error(), "unknown method") || strings.HasSuffix(err.Error(), readable(append([]byte("unknown method "), m.Method...))))
}

// enter calls an export with p.args, and says why the run must be discarded, if it must.
func (p *instance) enter(export string) error {
	h := p.runner.call(export)
	switch {
	case h == nil:
		return p.failure
	case h.overflowed:
		return ErrTooDeep
	}
	cause := p.failure
	switch {
	case h.tooDeep: // even after a reject, so that it takes all the fuel: such a stack costs milliseconds
		cause = ErrTooDeep
	case cause != nil:
	case p.runner.fuel() < 0:
		cause = ErrOutOfFuel
	default:
		cause = p.trap(h.trap, h.trap == "unreachable")
	}
	p.capture().noteStack(h.stack)
	p.pay(priceTrap)
	return cause
}

// serve is called for each import.
func (p *instance) serve(f *hostFunc, args []uint64) {
	p.charge(priceImport)
	f.call(p, args)
}

// pay takes fuel, and reports false if it finds that there isn't enough. Small sums wait, at most until the run ends.
func (p *instance) pay(price int64) bool {
	p.owed += price
	return p.owed < maxOwed || p.settle()
}

func (p *instance) settle() bool {
	left := p.runner.fuel() - p.owed
	p.runner.setFuel(left)
	p.owed = 0
	return left >= 0
}

func readable(b []byte) string {
	return strings.ToValidUTF8(string(b[:min(len(b), maxReason)]), "?")
}

// unpack splits an address and a size that were returned as one number.
func unpack(v uint64) (address, size uint32) { return uint32(v), uint32(v >> 32) }

// headerSize is the size of a message before its strings. docs/abi.md has the layout.
const headerSize = 40

func encodedSize(m *Message) uint32 {
	return uint32(headerSize + len(m.Method) + len(m.Self) + len(m.Caller) + len(m.Context) + len(m.Body))
}

func encode(b []byte, m *Message) {
	le := binary.LittleEndian
	le.PutUint64(b[0:], uint64(m.Now))
	le.PutUint64(b[8:], m.Seed)
	le.PutUint16(b[16:], uint16(m.Kind))
	le.PutUint16(b[18:], uint16(m.Status))
	le.PutUint32(b[20:], uint32(len(m.Method)))
	le.PutUint32(b[24:], uint32(len(m.Self)))
	le.PutUint32(b[28:], uint32(len(m.Caller)))
	le.PutUint32(b[32:], uint32(len(m.Context)))
	le.PutUint32(b[36:], uint32(len(m.Body)))
	at := headerSize
	at += copy(b[at:], m.Method)
	at += copy(b[at:], m.Self)
	at += copy(b[at:], m.Caller)
	at += copy(b[at:], m.Context)
	copy(b[at:], m.Body)
}
