package sandbox

// Every replica of a grid must have the same limits and prices: they decide outcomes.

// Sizes, in bytes.
const (
	MaxBody    = 1 << 20  // of a call, a reply or a timer
	MaxContext = 64 << 10 // attached to a call, for its outcome
	MaxKey     = 512
	MaxValue   = 1 << 20
	MaxName    = 255 // of an address, a method or a timer
	MaxModule  = 16 << 20
)

// A unit of fuel is about one simple instruction.
const (
	// FuelPerMicrosecond is a rough rate for turning a budget of time into fuel.
	FuelPerMicrosecond = 5000
	// MaxFuel is the most that one message may use.
	MaxFuel = 100_000 * FuelPerMicrosecond
)
