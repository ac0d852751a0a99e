package workload

import (
	"crypto/sha256"
	"fmt"
	"strconv"

	"meridian/internal/protocol/grid"
)

// In a plan, the services of a class with instances are its partitions, since those are what moves and what the report speaks of.
// A call to one also names an instance, by its rank in the class.

// A population is the instances of one class.
type population struct {
	secret    []byte
	partition []uint16 // by rank
	first     int      // the index of partition 0 in Plan.Services
}

// InstanceKey returns a key that tells the service's code what its first call is to store.
func InstanceKey(rank int32, valueBytes int) []byte {
	key := strconv.AppendInt(make([]byte, 0, 20), int64(rank), 10)
	return strconv.AppendInt(append(key, '-'), int64(valueBytes), 10)
}

// populate deals a class's instances to its partitions, which are the last of the plan's services. A partition
// that would have none gets one beyond the ranks that traffic draws, so that it can be probed.
func (p *Plan) populate(c Class) *population {
	sum := sha256.Sum256(fmt.Append(nil, p.Seed, c.Name))
	pop := &population{secret: sum[:grid.ClassSecretBytes], partition: make([]uint16, c.Instances), first: len(p.Services) - c.Count}
	for rank, empty := int32(0), c.Count; int(rank) < c.Instances || empty > 0; rank++ {
		number := grid.HashKey(pop.secret, InstanceKey(rank, int(c.Value))).Partition(uint32(c.Count))
		s := &p.Services[pop.first+number]
		if len(s.Instances) == 0 {
			empty--
		} else if int(rank) >= c.Instances {
			continue
		}
		if s.Instances = append(s.Instances, rank); int(rank) < c.Instances {
			pop.partition[rank] = uint16(number)
		}
	}
	return pop
}

func (pop *population) place(rank int) (service int, instance int32) {
	return pop.first + int(pop.partition[rank]), int32(rank)
}

// Secret returns that of a class with instances. The benchmark chooses it, so that the plan knows each one's partition.
func (p *Plan) Secret(class string) []byte { return p.populations[class].secret }

// IsPartition reports whether the service's calls go to its instances.
func (s *Service) IsPartition() bool { return s.Instances != nil }

// AddressOf returns the address of one of a partition's instances, or that of a plain service.
func (s *Service) AddressOf(instance int32) string {
	if !s.IsPartition() {
		return s.Address
	}
	return grid.InstanceAddress(s.Address, InstanceKey(instance, s.ValueBytes))
}

// AnyInstance returns one of a partition's, or 0 for a plain service.
func (s *Service) AnyInstance() int32 {
	if !s.IsPartition() {
		return 0
	}
	return s.Instances[0]
}
