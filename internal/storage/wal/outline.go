package wal

import "fmt"

// placeholder stands for data that has not been read. Nothing touches it, so it takes no memory.
var placeholder [64 << 20]byte

// Unread reports whether an entry's data is only Outline's placeholder.
func Unread(data []byte) bool { return len(data) > 0 && &data[0] == &placeholder[0] }

// Outline is Entries without the disk. Data that isn't in memory is replaced by a placeholder of its length.
func (l *Log) Outline(lo, hi uint64, maxBytes int) ([]Entry, error) {
	if lo <= l.baseIndex || lo > hi || hi > l.Last()+1 {
		return nil, fmt.Errorf("%w: want [%d, %d), have (%d, %d]", ErrRange, lo, hi, l.baseIndex, l.Last())
	}
	first := int(lo - l.baseIndex - 1)
	slots := l.slots[first : first+int(hi-lo)]
	for i := range slots {
		if maxBytes -= int(slots[i].size - entryHeaderBytes); maxBytes < 0 {
			slots = slots[:max(i, 1)]
			break
		}
	}
	entries := make([]Entry, len(slots))
	for i := range slots {
		entries[i] = Entry{Index: lo + uint64(i), Term: slots[i].term, Data: slots[i].data}
		if first+i < l.inMemory {
			entries[i].Data = placeholder[:min(int(slots[i].size-entryHeaderBytes), len(placeholder))]
		}
	}
	return entries, nil
}
