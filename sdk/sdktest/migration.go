package sdktest

import (
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"

	"meridian/sdk"
)

// Migrate upgrades a service as "meridian upgrade --migrate" does: it runs one of the new code's Migrations, and if that
// fails it returns the error and changes nothing. Calls that the migration has made wait for Run. A service runs a migration
// once: a repeat does nothing, and is an error if it brings other code.
//
// For a class it runs for one instance that has keys, if any has. Each of the others runs it before its next message.
func (g *Grid) Migrate(address string, to sdk.Service, migration string) error {
	if c := g.classes[address]; c != nil {
		return g.migrateClass(c, to, migration)
	}
	s := g.services[address]
	switch {
	case s == nil || s.class != nil:
		return sdk.ErrUnknownAddress
	case slices.Contains(s.migrated, migration) && codeOf(to) != codeOf(*s.Service):
		return fmt.Errorf("the service has run the migration %q already: to change only its code, use Deploy", migration)
	case slices.Contains(s.migrated, migration):
		return nil
	}
	err := g.runMigration(s, to, migration)
	if err == nil {
		*s.Service = to
	}
	return err
}

func (g *Grid) runMigration(s *service, code sdk.Service, name string) error {
	if code.Migrations[name] == nil {
		return unknown(name)
	}
	return g.atomically(s, caller{}, nil, func(h *handling, c *sdk.Context) error {
		migrated := append(slices.Clip(h.migrated), name)
		err := code.Migrations[name](c)
		h.migrated = migrated // even after Destroy, it has written the form of its own place in the plan
		return err
	})
}

// migrateClass changes nothing if its trial fails.
func (g *Grid) migrateClass(c *class, to sdk.Service, migration string) (err error) {
	before := *c
	if c.switchTo(to); !slices.Contains(c.inForce, migration) {
		c.inForce = append(slices.Clip(c.inForce), migration)
	}
	if instances := g.instancesOf(c); len(instances) > 0 && !slices.Contains(instances[0].migrated, migration) {
		first, state, queue := instances[0], instances[0].state, g.queue
		if err = g.wake(first); err != nil {
			first.state, g.queue = state, queue
		}
	} else if to.Migrations[migration] == nil {
		err = unknown(migration)
	}
	if err != nil {
		*c = before
	} else {
		c.remember()
	}
	return err
}

// switchTo gives a class code. If that is new, it inherits the migrations that are in force.
func (c *class) switchTo(code sdk.Service) {
	if inForce, known := c.earlier[codeOf(code)]; known {
		c.inForce = inForce
	}
	c.Service = code
}

func (c *class) remember() { c.earlier[codeOf(c.Service)] = c.inForce }

// nextMigration returns the first that an instance has missed, or "".
func (s *service) nextMigration() string {
	if s.class != nil && s.exists() {
		for _, name := range s.class.inForce {
			if !slices.Contains(s.migrated, name) {
				return name
			}
		}
	}
	return ""
}

// wake runs the migrations that an instance has missed, each as a handler of its own.
func (g *Grid) wake(s *service) error {
	for name := s.nextMigration(); name != ""; name = s.nextMigration() {
		if err := g.runMigration(s, s.class.Service, name); err != nil {
			return fmt.Errorf("the migration %q of %s failed: %w", name, s.address, err)
		}
	}
	return nil
}

// codeOf stands in for a module's hash. Two services are the same code if their handlers have the same names, and the same places in the source.
func codeOf(s sdk.Service) string {
	var handlers []string
	for field, table := range reflect.ValueOf(s).Fields() {
		if table.Kind() != reflect.Map {
			continue
		}
		for name, handler := range table.Seq2() {
			var file string
			var line int
			if f := runtime.FuncForPC(handler.Pointer()); f != nil {
				file, line = f.FileLine(f.Entry())
			}
			handlers = append(handlers, fmt.Sprintf("%s %q %s:%d", field.Name, name, file, line))
		}
	}
	slices.Sort(handlers)
	return strings.Join(handlers, "\n")
}
