package convert

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/registry/record"
)

// from27 is the step from the layouts of format 27 to the present ones, which only have more fields.
func from27(c *checkpoint) error {
	if c.group == grid.Registry {
		return c.editRegistry(format27, present, func(*record.State) error { return nil })
	}
	return c.editHost(format27, present, func(*layout.Host) error { return nil })
}
