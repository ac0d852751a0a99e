package sim

import (
	"slices"
	"time"
)

// sickMachineFaults leave a replica answering, and of little use.
func sickMachineFaults() []fault {
	return []fault{
		{"hung disk", (*simulation).hangDisk},
		{"throttled", (*simulation).throttle},
		{"distant machine", (*simulation).delayFrames},
	}
}

// The lanes that wait for each of a replica's disks.
var (
	logDiskLanes   = []string{"log", "log probe"}
	storeDiskLanes = []string{"checkpoint", "store probe"}
)

func (s *simulation) hangDisk(m *member) func() {
	m.hardware.Hung = pick(s.Rand, logDiskLanes, storeDiskLanes, slices.Concat(logDiskLanes, storeDiskLanes))
	return func() { m.hardware.Hung = nil }
}

func (s *simulation) throttle(m *member) func() {
	m.hardware.Throttle = s.Between(20*time.Millisecond, 250*time.Millisecond)
	return func() { m.hardware.Throttle = 0 }
}

func (s *simulation) delayFrames(m *member) func() {
	m.hardware.Latency = s.Between(20*time.Millisecond, 150*time.Millisecond)
	return func() { m.hardware.Latency = 0 }
}
