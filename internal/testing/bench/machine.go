package bench

import (
	"strings"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// machineTotals is what this machine has used since it started. What its system doesn't tell is 0.
type machineTotals struct {
	used, kernel, stolen float64 // seconds of CPU time. used includes kernel
	cpuWait, diskWait    float64 // seconds in which some thread waited for that
	sent, written        float64 // MiB, to other machines and to disks
	packets              float64 // to and from other machines
}

func readMachine() (m machineTotals) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return m
	}
	if stat, err := proc.Stat(); err == nil {
		t := stat.CPUTotal
		m.kernel = t.System + t.IRQ + t.SoftIRQ
		m.used, m.stolen = t.User+t.Nice+m.kernel, t.Steal
	}
	m.cpuWait, m.diskWait = waitedFor(proc, "cpu"), waitedFor(proc, "io")
	// Stacked devices, such as a tunnel and the card below it, count the same bytes. So the busiest stands for all.
	links, _ := proc.NetDev()
	for name, link := range links {
		if name != "lo" {
			m.sent, m.packets = max(m.sent, float64(link.TxBytes)/(1<<20)), max(m.packets, float64(link.TxPackets+link.RxPackets))
		}
	}
	if devices, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := devices.ProcDiskstats()
		for _, d := range disks {
			if !strings.HasPrefix(d.DeviceName, "zram") {
				m.written = max(m.written, float64(d.WriteSectors)*512/(1<<20))
			}
		}
	}
	return m
}

func waitedFor(proc procfs.FS, resource string) float64 {
	pressure, err := proc.PSIStatsForResource(resource)
	if err != nil || pressure.Some == nil {
		return 0
	}
	return float64(pressure.Some.Total) / 1e6
}

// add records a second in which the totals went from before to after.
func (h *HostUsage) add(before, after machineTotals) {
	h.Cores = append(h.Cores, rounded(after.used-before.used))
	h.Kernel = append(h.Kernel, rounded(after.kernel-before.kernel))
	h.Stolen = append(h.Stolen, rounded(after.stolen-before.stolen))
	h.CPUWait = append(h.CPUWait, rounded(after.cpuWait-before.cpuWait))
	h.DiskWait = append(h.DiskWait, rounded(after.diskWait-before.diskWait))
	h.Sent = append(h.Sent, rounded(after.sent-before.sent))
	h.Packets = append(h.Packets, after.packets-before.packets)
	h.Written = append(h.Written, rounded(after.written-before.written))
}
