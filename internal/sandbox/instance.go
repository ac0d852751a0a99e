package sandbox

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"strings"
	"sync"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"meridian/internal/sandbox/native"
	"meridian/internal/sandbox/rewrite"
)

// An instance is the Program of a compiled module.
type instance struct {
	// The engine hands each import the context of the call, so the instance is that context.
	context.Context

	compiled    *compiled // kept alive, for other instances to find
	module      api.Module
	memory      *memory
	free        func()
	handle      api.Function
	nativeStack reflect.Value
	fuel, stack *int64 // its globals of those names
	watch       *int64
	credit      *int64
	inbox       struct{ address, size uint32 }
	imageTicks  uint64
	args        [1]uint64
	hasQueries  bool
	run
	footprints footprints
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
	ctx, err := withSharedImports(context.Background())
	if err != nil {
		return nil, err
	}
	mem, err := newMemory()
	if err != nil {
		return nil, err
	}
	ctx = experimental.WithMemoryAllocator(ctx, mem)
	module, err := c.runtime.InstantiateModule(ctx, c.module, wazero.NewModuleConfig().WithName("").WithStartFunctions())
	if err != nil {
		mem.unmap()
		return nil, blame(err)
	}
	mem.engine = module.Memory()
	p := &instance{
		Context:  context.Background(),
		compiled: c,
		module:   module,
		memory:   mem,
	}
	p.free = sync.OnceFunc(func() {
		_ = module.Close(ctx) // it has no files to fail on
		mem.unmap()
	})
	runtime.AddCleanup(p, func(free func()) { free() }, p.free)
	if err := p.start(); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *instance) start() (err error) {
	p.renewHandle()
	_, p.hasQueries = p.compiled.module.ExportedFunctions()[exportQueries]
	for name, global := range map[string]**int64{rewrite.Fuel: &p.fuel, rewrite.Stack: &p.stack, rewrite.Credit: &p.credit, rewrite.Watch: &p.watch} {
		if *global, err = native.Address(p.handle, p.module.ExportedGlobal(name).(api.MutableGlobal)); err != nil {
			return err
		}
	}
	if c := p.compiled; c.start != nil {
		return p.restore(c.start, c.image)
	}
	if err := p.initialise(); err != nil {
		return invalid(fmt.Errorf("its initialisation failed: %w", err))
	}
	return p.memory.saveImage()
}

// renewHandle also lets go of the native stack, which the engine keeps at the largest that it has been. The engine has
// no way to ask for that size, so it is read from a field. A test fails if that stops working.
func (p *instance) renewHandle() {
	p.handle = p.module.ExportedFunction(exportHandle)
	p.nativeStack = reflect.Indirect(reflect.ValueOf(p.handle)).FieldByName("stack")
}

// Bytes implements Resident.
func (p *instance) Bytes() (own, shared int) {
	if own = p.compiled.own + p.memory.residentBytes(); p.nativeStack.Kind() == reflect.Slice {
		own += p.nativeStack.Len()
	}
	return own, p.compiled.bytes
}

// Close implements Resident.
func (p *instance) Close() { p.free() }

func (p *instance) initialise() error {
	*p.fuel, *p.credit = initFuel, creditPerFuel*initFuel
	for _, name := range []string{rewrite.Start, exportInitialize, exportInbox, rewrite.Save} {
		*p.stack = rewrite.MaxStack
		if f := p.module.ExportedFunction(name); f != nil {
			if err := p.enter(f); err != nil {
				return err
			}
		}
		if name == exportInbox {
			p.inbox.address, p.inbox.size = unpack(p.args[0])
		}
	}
	if _, ok := p.memory.read(p.inbox.address, p.inbox.size); !ok {
		return errors.New("its inbox lies outside its memory")
	}
	p.imageTicks = p.ticks
	p.run = run{}
	return nil
}

// Run implements Program.
func (p *instance) Run(h Host, m *Message, fuel int64) (used int64, err error) {
	footprint := p.footprints.fetch(m)
	if footprint != nil {
		p.beginFootprint()
	}
	fuel = max(0, min(fuel, initFuel))
	p.run = run{host: h, message: m, ticks: p.imageTicks, scan: scan{from: p.scan.from, to: p.scan.to}}
	*p.fuel, *p.credit = fuel, creditPerFuel*fuel
	err = p.deliver()
	p.host, p.message = nil, nil
	if footprint != nil {
		p.noteFootprint(footprint)
	}
	if p.captured != nil {
		p.handOverOutput(h)
	}
	left := *p.fuel - p.owed - p.memory.reset()
	surcharges := creditPerFuel*fuel - max(0, *p.credit)
	runtime.KeepAlive(p)   // or its memory could be unmapped during the reset
	if err == ErrTooDeep { // how far it got must make no difference: see overflowed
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
	if err := p.enter(p.handle); lacksHandler(p.message, err) {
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

// enter calls f with p.args, and says why the run must be discarded, if it must.
func (p *instance) enter(f api.Function) error {
	err := f.CallWithStack(p, p.args[:])
	if p.overflowed(err) {
		return ErrTooDeep
	}
	if err == nil {
		return p.failure
	}
	cause := p.failure
	if !p.aborted {
		if trap := p.trapOf(err); cause == nil {
			cause = trap
		}
	}
	p.capture().noteStack(err)
	p.pay(priceTrap)
	return cause
}

// trapOf turns the engine's error, whose text holds addresses, into a deterministic one.
func (p *instance) trapOf(err error) error {
	// The engine also catches the panics of a Host. They are this replica's
	// trouble, and must never become a service's outcome.
	if !strings.HasPrefix(err.Error(), "wasm error: ") {
		panic(fmt.Errorf("sandbox: %w", err))
	}
	switch {
	case *p.fuel < 0:
		return ErrOutOfFuel
	case *p.stack < 0:
		p.renewHandle()
		return ErrTooDeep
	}
	cause := errors.Unwrap(err).Error()
	return p.trap(cause, cause == "unreachable")
}

// overflowed reports whether the guest has used more than maxNativeStack, as it can only if package rewrite has counted
// some frame too small. The engine's own error won't do: it comes between 50 and 100 MB, depending on how earlier runs have
// grown the stack. So the judge is what this run has written below the limit, even if the engine let it go on.
func (p *instance) overflowed(err error) bool {
	full := err != nil && err.Error() == "stack overflow"
	if !full && (p.nativeStack.Kind() != reflect.Slice || p.nativeStack.Len() <= maxNativeStack) {
		return false
	}
	defer p.renewHandle() // so no run finds what another has written there
	if full {
		return true
	}
	stack := p.nativeStack.Bytes()
	beyond := stack[:(len(stack)-1)&^15-maxNativeStack] // it grows down, from an aligned top
	return bytes.Count(beyond, []byte{0}) < len(beyond)
}

// pay takes fuel, and reports false if it finds that there isn't enough. Reaching
// the guest's counter is slow, so small sums wait, at most until the run ends.
func (p *instance) pay(price int64) bool {
	p.owed += price
	return p.owed < maxOwed || p.settle()
}

func (p *instance) settle() bool {
	left := *p.fuel - p.owed
	*p.fuel = left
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
