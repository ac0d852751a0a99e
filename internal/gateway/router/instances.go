package router

import (
	"bytes"
	"strings"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A call to an instance is a call to its partition, with a key. So the router has no state for an instance that has no call under way.
//
// The row of a class's first partition says how keys are placed. Until it has come, the class's calls wait at the address CLASS@,
// which is looked up in place of that row's, as a decoy is (hidden.go).

// A class is what never changes about one, and its partitions once they have been found.
type class struct {
	*apiv1.Class
	name       string
	partitions []*service
}

func (c *class) place(key []byte) (number int, hash grid.KeyHash) {
	hash = grid.HashKey(c.Secret, key)
	return hash.Partition(c.Partitions), hash
}

const leaseTaken = "the session has used this lease for another instance: give each instance a later lease"

// An instance is the key of a call to one.
type instance struct {
	key  []byte
	hash grid.KeyHash // once its class is known
}

// asInstance returns a call to an instance as one to CLASS@, and reports false for a call to any other address.
func asInstance(in *Call) (Call, bool) {
	name, key, isInstance := grid.CutInstance(in.Address)
	if !isInstance || in.instance.key != nil {
		return Call{}, false
	}
	c := *in
	if c.Address, c.instance.key = in.Address[:len(name)+1], key; c.Eras != AsksForEra {
		c.Session = c.Session.ForInstance(key, c.Number)
	}
	return c, true
}

// cutClass returns the class for which an address stands, if it is that of calls which wait for one.
func cutClass(address string) (name string, waits bool) {
	return strings.CutSuffix(address, string(grid.InstanceMark))
}

// serviceFor returns the service at a call's address, or its instance's partition.
func (r *resolver) serviceFor(in *Call) *service {
	if in.instance.key == nil {
		return r.service(in.Address)
	}
	name, unplaced := bytes.CutSuffix(in.Address, []byte{grid.InstanceMark})
	c := r.classes[string(name)]
	if !unplaced || c == nil {
		return r.service(in.Address)
	}
	var number int
	if number, in.instance.hash = c.place(in.instance.key); c.partitions[number] != nil {
		return c.partitions[number]
	}
	s := r.service([]byte(grid.PartitionAddress(c.name, number)))
	if s.id != 0 { // then it is kept for good
		c.partitions[number] = s
	}
	return s
}

func (r *resolver) learnClass(row *control.Row) {
	if name, _ := grid.ClassOf(row.Address); describesClass(row) && r.classes[name] == nil {
		r.classes[name] = &class{row.Class, name, make([]*service, row.Class.Partitions)}
		r.sharedClasses.Store(name, r.classes[name])
	}
}

func describesClass(row *control.Row) bool {
	return row.Class.GetPartitions() > 0 && row.Class.Partitions <= grid.MaxPartitions
}

// PartitionOf returns the address of an instance's partition, if a call has found its class. It returns any other address as it is.
func (r *Router) PartitionOf(address string) string {
	name, key, isInstance := strings.Cut(address, string(grid.InstanceMark))
	if !isInstance {
		return address
	}
	c, known := r.resolver.sharedClasses.Load(name)
	if !known {
		return address
	}
	number, _ := c.(*class).place([]byte(key))
	return grid.PartitionAddress(name, number)
}

// turns shares a partition's backlog among its instances, as in fair queueing. Each call has a turn, and the held call with the
// lowest goes first. An instance's calls have rising turns, so one that has few passes one that has many. A plain service's are all 0.
type turns struct {
	now       uint64 // of the last call that was let go
	instances map[grid.KeyHash]instanceTurns
}

type instanceTurns struct {
	calls int // under way, without acknowledgements
	last  uint64
}

// next returns the turn of a call that joins the end of the queue.
func (t *turns) next(c *call) uint64 {
	own, counted := t.instances[c.instance.hash]
	turn := max(own.last, t.now) + 1
	if counted && !c.ack {
		t.instances[c.instance.hash] = instanceTurns{own.calls, turn}
	}
	return turn
}

// count counts a call in (+1) or out (-1).
func (t *turns) count(c *call, sign int) {
	if len(c.instance.key) == 0 || c.ack {
		return
	}
	own := t.instances[c.instance.hash]
	if own.calls += sign; own.calls == 0 {
		delete(t.instances, c.instance.hash)
		return
	}
	if t.instances == nil {
		t.instances = map[grid.KeyHash]instanceTurns{}
	}
	t.instances[c.instance.hash] = own
}

// heldAhead returns about how many of a service's held calls would go before a further one for an instance, or for a plain service.
func (s *service) heldAhead(i instance) int {
	if len(i.key) == 0 {
		return s.heldWork
	}
	return min(s.heldWork, (s.turns.instances[i.hash].calls+1)*len(s.turns.instances))
}
