package diskspace

import "github.com/cockroachdb/pebble/v2/vfs"

// Mounts names the folders of a replica's log and state, each only if it is on another disk than the replica's own folder.
// The ballast is no help there, so only what is free is available. The ranks apply to whichever disk runs out first.
type Mounts struct{ Log, State string }

// A gauge is the bytes of one disk.
type gauge struct{ total, free, ballast int64 }

func (g gauge) available() int64 { return g.free + g.ballast }

func gaugeOf(fs vfs.FS, dir string) (gauge, error) {
	disk, err := fs.GetDiskUsage(dir)
	// A full XFS may report a few blocks less than none, as an unsigned number.
	return gauge{total: int64(min(disk.TotalBytes, unbounded)), free: min(max(int64(disk.AvailBytes), 0), unbounded)}, err
}

// limiting returns the disk that decides, with the size of the smaller. A log's disk need not have room for the state,
// so it decides only once it is low. See Usage.StateOnly for the second result.
func (s *Space) limiting(own gauge) (_ gauge, stateOnly int64) {
	at := func(mount string) gauge {
		if mount != "" {
			if g, err := gaugeOf(s.fs, mount); err == nil {
				return g
			}
		}
		return own
	}
	log, g := at(s.mounts.Log), at(s.mounts.State)
	total := min(log.total, g.total)
	if log.available() < g.available() && (Usage{Available: log.available(), Reserve: s.reserveFor(total)}).Low() {
		g, stateOnly = log, g.available()-log.available()
	}
	g.total = total
	return g, stateOnly
}
