package sandbox

import (
	"bytes"
	"os"
	"testing"
)

// A group may have 4,000 modules and about 4,500 instances, and Linux allows a process 65,530 mappings.
func TestAModuleAndItsInstancesTakeFewMappings(t *testing.T) {
	const modules = 40
	mappings := func() int {
		b, _ := os.ReadFile("/proc/self/maps")
		return bytes.Count(b, []byte("\n"))
	}
	c, hash := cachedProbe(t)
	var opened []*compiled
	before := mappings()
	for range modules {
		opened = append(opened, c.open(hash))
	}
	between := mappings()
	for _, module := range opened {
		p, _ := module.NewInstance()
		defer p.(Resident).Close()
		runCall(p, "churn", "x")
	}
	forModule, forInstance := (between-before)/modules, (mappings()-between)/modules
	if forModule+forInstance > 12 {
		t.Errorf("a module takes %d, and an instance %d", forModule, forInstance)
	}
}
