package history

import (
	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

// Each instance of a partition is a witness by itself, but they share one Account. What an instance adds to its sums is
// multiplied by a number of its own, so that nothing cancels if one instance gets another's calls or values.

// salt returns that number, which is odd. A plain service's is 1.
func salt(s *workload.Service, instance int32) uint64 {
	if !s.IsPartition() {
		return 1
	}
	return testservice.Mix(uint64(instance)) | 1
}

// ValuesOf returns what one of a partition's instances stores, or a plain service.
func ValuesOf(s *workload.Service, instance int32) testservice.Values {
	if !s.IsPartition() {
		return testservice.Values{Seed: s.Seed, Bytes: s.ValueBytes}
	}
	return testservice.Values{Seed: testservice.InstanceSeed(uint64(instance)), Bytes: s.ValueBytes}
}

// Change returns by how much what a service or an instance has read back differs from its start. Those of a partition's instances add up.
func Change(s *workload.Service, instance int32, read testservice.Audit) Account {
	if s.Unfilled && read == (testservice.Audit{}) { // no call has made it
		return Account{}
	}
	values, buffer := ValuesOf(s, instance), make([]byte, s.ValueBytes)
	for key := range uint32(s.Keys) {
		read.Digest -= testservice.Digest(key, values.Value(buffer, key, 0))
	}
	links := node(read.Calls, read.Chain) - node(0, values.Seed)
	return Account{Answered: read.Calls, Links: links * salt(s, instance), Values: read.Digest * salt(s, instance), NewKeys: read.Keys - uint64(s.Keys)}
}

// Plus adds two accounts.
func (a Account) Plus(b Account) Account {
	return Account{a.Answered + b.Answered, a.InDoubt + b.InDoubt, a.Links + b.Links, a.Values + b.Values, a.NewKeys + b.NewKeys}
}
