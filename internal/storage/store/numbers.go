package store

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble knows a table by its number and its size, and counts on from the highest number in its folder. So a store that was
// begun again, or rolled back, would give its tables the names that others have in a backup. If that is unpacked over the folder,
// one of the same size passes every checksum, and the store is a mixture of two states.
//
// So each opening skips a random span of numbers. A name then stands for the same table, or the same manifest, in every backup,
// and whichever manifest wins describes one state that the replica has had. The numbers change nothing else that a
// caller can see, so seeds still replay.
const maxSkippedNumbers = 1 << 32

// skipNumbers leaves an empty file with the next number, which Pebble takes for an unfinished one of its own.
func (s *Store) skipNumbers(names []string) (path string, err error) {
	var highest uint64
	for _, name := range names {
		// Pebble writes its options at each opening, so that file has a number of the last span.
		if digits, is := strings.CutPrefix(name, "OPTIONS-"); is {
			number, _ := strconv.ParseUint(digits, 10, 63)
			highest = max(highest, number)
		}
	}
	path = s.fs.PathJoin(s.dir, fmt.Sprintf("temporary.%d.dbtmp", highest+s.random(maxSkippedNumbers)))
	return path, createEmpty(s.fs, path, vfs.WriteCategoryUnspecified)
}
