package grid

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

// A class is one module and a fixed number of partitions. Each partition is an ordinary service, with an address such as cart#17.
// The instance cart@alice is a private range of keys in the partition to which its key hashes. See journal/classes.md.

const (
	// InstanceMark stands between a class's name and an instance's key.
	InstanceMark = '@'
	// PartitionMark stands between a class's name and a partition's number.
	PartitionMark = '#'

	DefaultPartitions = 256
	MaxPartitions     = 4096
	MaxClassBytes     = 120             // of a class's name, so that each partition's address fits MaxAddressBytes
	MaxKeyBytes       = MaxAddressBytes // of an instance's key
	MaxInstanceBytes  = MaxClassBytes + 1 + MaxKeyBytes
	ClassSecretBytes  = 16

	MaxClassMigrations = 1024 // that a class may ever have
)

// isName reports whether text needs no escaping as part of a URL's path, and has no mark.
func isName[T string | []byte](text T, maxBytes int) bool {
	onlyDots := true
	for i := range len(text) {
		c := text[i]
		alphanumeric := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		if !alphanumeric && c != '.' && c != '_' && c != '-' && c != ':' {
			return false
		}
		onlyDots = onlyDots && c == '.'
	}
	return !onlyDots && len(text) <= maxBytes
}

func checkName[T string | []byte](text T, what string, maxBytes int) error {
	if isName(text, maxBytes) {
		return nil
	}
	return fmt.Errorf("%.*q is not %s: use up to %d letters, digits and . _ - : only", maxBytes, string(text), what, maxBytes)
}

// CheckAddress checks the address of a new service.
func CheckAddress(address string) error { return checkName(address, "an address", MaxAddressBytes) }

// CheckClass checks the name of a class.
func CheckClass[T string | []byte](name T) error {
	return checkName(name, "a class's name", MaxClassBytes)
}

// CheckKey checks the key of an instance.
func CheckKey[T string | []byte](key T) error {
	return checkName(key, "an instance's key", MaxKeyBytes)
}

// MaxTopicBytes bounds the name of a topic.
const MaxTopicBytes = 128

// CheckTopic checks the name of a topic.
func CheckTopic[T string | []byte](name T) error { return checkName(name, "a topic", MaxTopicBytes) }

// CutInstance splits an instance's address. Neither part is checked.
func CutInstance(address []byte) (class, key []byte, isInstance bool) {
	if i := bytes.IndexByte(address, InstanceMark); i >= 0 {
		return address[:i], address[i+1:], true
	}
	return address, nil, false
}

// InstanceKey returns the key in an instance's address, or "" for any other.
func InstanceKey(address string) string {
	_, key, _ := strings.Cut(address, string(InstanceMark))
	return key
}

// InstanceAddress returns the address of a partition's instance. With no key, that is the service's own.
func InstanceAddress[T string | []byte](partition string, key T) string {
	if len(key) == 0 {
		return partition
	}
	class, _ := ClassOf(partition)
	return class + string(InstanceMark) + string(key)
}

// PartitionAddress returns the address of one of a class's partitions, which count from 0.
func PartitionAddress(class string, number int) string {
	return class + string(PartitionMark) + strconv.Itoa(number)
}

// ClassOf returns the class of a partition.
func ClassOf(address string) (class string, isPartition bool) {
	class, _, isPartition = strings.Cut(address, string(PartitionMark))
	return class, isPartition
}

// A KeyHash stands for an instance within its class.
type KeyHash uint64

// HashKey takes the class's secret, without which nobody can choose keys that share a partition. Stored instances are found by
// it, so it can never change.
func HashKey(secret, key []byte) KeyHash {
	var buffer [ClassSecretBytes + MaxKeyBytes]byte
	sum := sha256.Sum256(append(append(buffer[:0], secret...), key...))
	return KeyHash(binary.LittleEndian.Uint64(sum[:]))
}

// Partition returns the number of the instance's partition, in a class that has so many.
func (h KeyHash) Partition(of uint32) int { return int(uint64(h) % uint64(of)) }

// A client numbers its calls to each instance from 1, like those to any service. But a session for each instance would leave a
// record in memory for each, for SessionTTL. So a session may instead be lent to one instance after another, under rising leases.
// Its lease is the high bits of a call's number. A partition keeps one record for all leases of a session: the first call of a
// later lease ends the earlier ones, as an acknowledgement of all their calls would.

const (
	// LeaseBits is how many low bits of a number count the calls within a lease.
	LeaseBits = 32
	// leasesEnd is where numbers have no lease again, as those below the first lease have none. JavaScript's numbers reach twice as far.
	leasesEnd = 1 << 52
)

// LeaseStart returns the number before the first call of a number's lease, or 0 if it has none.
func LeaseStart(number uint64) uint64 {
	if number >= leasesEnd {
		return 0
	}
	return number >> LeaseBits << LeaseBits
}

// NextLease returns the start of the lease after a number's. If a session has none left, it returns the first, for a new session.
func NextLease(number uint64) (start uint64, left bool) {
	if start = LeaseStart(number) + 1<<LeaseBits; start >= leasesEnd {
		return 1 << LeaseBits, false
	}
	return start, true
}

// ForInstance returns the session of a call to an instance. No two instances have the same, so nothing that goes by a call's session
// and number can take it for another instance's. Under a lease only the last 32 bits are the instance's: see Lent.
func (id SessionID) ForInstance(key []byte, number uint64) SessionID {
	var buffer [16 + MaxKeyBytes]byte
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer[:0], id[0]), id[1]), key...))
	if LeaseStart(number) != 0 {
		shared, _ := id.Lent()
		return shared.LentTo(binary.LittleEndian.Uint32(sum[:]))
	}
	return SessionID{uint64(id.Subject())<<32 | uint64(binary.LittleEndian.Uint32(sum[:])), binary.LittleEndian.Uint64(sum[8:])}
}

// Lent splits the session of a call under a lease into what all of that session's leases share, and what stands for the instance.
func (id SessionID) Lent() (shared SessionID, borrower uint32) {
	return SessionID{id[0], id[1] >> 32 << 32}, uint32(id[1])
}

// LentTo is the inverse of Lent.
func (id SessionID) LentTo(borrower uint32) SessionID {
	return SessionID{id[0], id[1] | uint64(borrower)}
}
