package sandbox

import "meridian/internal/sandbox/meter"

// Every replica of a grid must have the same limits and prices: they decide outcomes.

// Sizes, in bytes.
const (
	MaxBody    = 1 << 20 // of a call or a reply
	MaxContext = 3 << 10 // what waits for a later handler: a call's context, or a timer's body
	MaxKey     = 512
	MaxValue   = 1 << 20
	MaxName    = 255 // of an address, a method or a timer
	MaxModule  = 16 << 20
	MaxMemory  = meter.MaxMemory
	maxReason  = 1024 // the guest's words in an error are cut here
)

// A unit of fuel is about one simple instruction.
const (
	// FuelPerMicrosecond is a rough rate for turning a budget of time into fuel.
	FuelPerMicrosecond = 5000
	// MaxFuel is what a group gives one message. A handler can't be interrupted, so its neighbours wait that long.
	MaxFuel = 20_000 * FuelPerMicrosecond
	// initFuel is what a module's initialisation is given, and the most that any run is.
	initFuel = 100_000 * FuelPerMicrosecond
	// creditPerFuel is how much a run gets beside each unit, for the surcharges of package rewrite. Those count as time that
	// it has used, but don't end it. So a call that fitted its fuel before there were detours still does.
	creditPerFuel = 3
)

// The prices of the host's work, in fuel. Package rewrite has those of instructions.
const (
	priceMessage   = FuelPerMicrosecond / 5
	priceImport    = FuelPerMicrosecond / 10 // any call out of the guest
	priceCached    = FuelPerMicrosecond / 2  // get, put or delete: see instance.accessPrice
	priceUncached  = 5 * FuelPerMicrosecond  // the same
	priceSeek      = 5 * FuelPerMicrosecond  // next
	priceEffect    = 2 * FuelPerMicrosecond  // a call, a deferred reply or a timer
	priceTrap      = 20 * FuelPerMicrosecond // unwinding the engine's stack
	priceByteIn    = 2                       // given to the guest
	priceByteOut   = 10                      // kept by the host; so a run's effects are under 10 MB
	priceDirty     = meter.BlockSize / 4     // a block to put back
	blocksPerPrice = 16                      // marks scanned for one unit

	// A table's block ends with a whole value, so a look-up may read the service's largest one in vain: a seek in each
	// table that covers its key, and any other in one. These are the bytes of that value for one unit.
	bytesPerSeekPrice   = 2
	bytesPerAccessPrice = 8

	cachedAccesses = 8                       // see instance.accessPrice
	maxOwed        = 20 * FuelPerMicrosecond // see instance.pay
)
