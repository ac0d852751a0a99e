package budgets

// A Holding is what one instance has among its partition's records.
type Holding struct {
	Timers int // that it has named
	Bytes  int // charged for its timers, its unanswered calls, its deferred replies, and its outcomes that await a retry
}

// instanceWeight is how many times an instance's records count against it. So it is refused long before its partition is.
const instanceWeight = 4

// finishingWeight is that for what an outcome's handler adds. It has more room, to finish what has begun, but not all of the partition's.
const finishingWeight = 2

// Divide makes this a partition's account, before any record is counted.
func (a *Account) Divide() {
	if a.instances == nil {
		a.instances = map[string]Holding{}
	}
}

// Divided reports whether the account is a partition's.
func (a *Account) Divided() bool { return a.instances != nil }

// CountFor counts an instance's record in, or with negative numbers out. That is beside Reserve.
func (a *Account) CountFor(key string, timers, bytes int) {
	held := a.instances[key]
	if held = (Holding{held.Timers + timers, held.Bytes + bytes}); held == (Holding{}) {
		delete(a.instances, key)
	} else {
		a.instances[key] = held
	}
}

// HoldingOf returns an instance's.
func (a *Account) HoldingOf(key string) Holding { return a.instances[key] }

// AllowsInstance reports whether an instance may have more bytes, beside some that its running handler has added.
func (a *Account) AllowsInstance(key string, added, more int, finishing bool) bool {
	weight := instanceWeight
	if finishing {
		weight = finishingWeight
	}
	held := weight * max(0, a.instances[key].Bytes+added)
	return a.Allows(held, held, more)
}
