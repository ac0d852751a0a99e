package limits

import (
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A Spec is what a limit's declaration says. The values are in bytes, nanoseconds or items.
type Spec struct {
	Name                 string // such as Replica.FlightBytes
	Shared               bool
	Default, Least, Most int64

	unit  string // the suffix of the default, as it was written
	index []int  // of the field in a Set
}

// Specs describes every limit, in the order of their declarations. The caller must not change the result.
var Specs = sync.OnceValue(func() (specs []Spec) {
	for scope := range reflect.TypeFor[Set]().Fields() {
		for section := range scope.Type.Fields() {
			for f := range section.Type.Fields() {
				spec := parseSpec(section.Name+"."+f.Name, f.Tag)
				spec.Shared, spec.index = scope.Type == reflect.TypeFor[Shared](), []int{scope.Index[0], section.Index[0], f.Index[0]}
				specs = append(specs, spec)
			}
		}
	}
	return specs
})

// parseSpec panics on a malformed declaration, which any test then finds.
func parseSpec(name string, tag reflect.StructTag) Spec {
	usual := tag.Get("default")
	least, most, isRange := strings.Cut(tag.Get("draw"), "..")
	if most == "" {
		most = usual
	}
	s := Spec{Name: name, Default: parse(name, usual), Least: parse(name, least), Most: parse(name, most), unit: strings.TrimLeft(usual, "0123456789")}
	if !isRange || s.Least < 1 || s.Least >= s.Most || s.Default < s.Least || s.Default > s.Most {
		panic(fmt.Sprintf("limit %s needs a range to draw from that includes its default", name))
	}
	return s
}

var byteUnits = map[string]int64{"": 1, "B": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}

// parse reads a count, a size such as 4MiB, or a duration such as 250ms.
func parse(name, text string) int64 {
	unit := strings.TrimLeft(text, "0123456789")
	if n, err := strconv.ParseInt(strings.TrimSuffix(text, unit), 10, 64); err == nil && byteUnits[unit] != 0 {
		return n * byteUnits[unit]
	}
	d, err := time.ParseDuration(text)
	if err != nil {
		panic(fmt.Sprintf("limit %s: %q is not a count, a size or a duration", name, text))
	}
	return int64(d)
}

// Format writes a value of the limit with its unit.
func (s Spec) Format(value int64) string {
	switch {
	case s.unit == "":
		return fmt.Sprint(value)
	case byteUnits[s.unit] != 0:
		return fmt.Sprint(value, "B")
	}
	return time.Duration(value).String()
}

// A field is one limit of one Set.
type field struct {
	Spec
	limit settable
}

type settable interface {
	init(value int64, reached *atomic.Bool)
}

func fields(s *Set) iter.Seq[field] {
	return func(yield func(field) bool) {
		for _, spec := range Specs() {
			if !yield(field{spec, reflect.ValueOf(s).Elem().FieldByIndex(spec.index).Addr().Interface().(settable)}) {
				return
			}
		}
	}
}

// A Coverage records which limits have been reached, on any node of one simulated grid.
type Coverage struct{ reached []atomic.Bool }

// NewCoverage returns a Coverage in which no limit has been reached.
func NewCoverage() *Coverage { return &Coverage{make([]atomic.Bool, len(Specs()))} }

// NewSet returns limits that record in c when they are reached. It calls value for each one, in order.
func (c *Coverage) NewSet(value func(Spec) int64) *Set {
	s, i := new(Set), 0
	for f := range fields(s) {
		f.limit.init(value(f.Spec), &c.reached[i])
		i++
	}
	return s
}

// Has reports whether a limit has been reached. It panics if no limit has this name.
func (c *Coverage) Has(name string) bool {
	i := slices.IndexFunc(Specs(), func(s Spec) bool { return s.Name == name })
	if i < 0 {
		panic("there is no limit " + name)
	}
	return c.reached[i].Load()
}
