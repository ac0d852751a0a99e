package cli

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian/internal/protocol/grid"
)

// arguments checks a command's arguments against their names, written as in
// its usage line: "[NAME]" may be left out, and "NAME..." repeated.
func arguments(names ...string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		repeats := len(names) > 0 && strings.Contains(names[len(names)-1], "...")
		switch {
		case len(args) < len(names) && !strings.HasPrefix(names[len(args)], "["):
			return misuse(cmd, fmt.Errorf("%s is missing", strings.TrimSuffix(names[len(args)], "...")))
		case len(args) > len(names) && !repeats:
			return misuse(cmd, fmt.Errorf("%q is one argument too many", args[len(names)]))
		}
		return nil
	}
}

// aboveZero refuses a 0 for flags whose request can't tell that from a flag that was left out.
func aboveZero(flags ...string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, _ []string) error {
		for _, name := range flags {
			if f := cmd.Flag(name); f.Changed && f.Value.String() == "0" {
				return misuse(cmd, fmt.Errorf("--%s must be above 0", name))
			}
		}
		return nil
	}
}

// misuse adds a command's examples to a mistake in its command line.
func misuse(cmd *cobra.Command, err error) error {
	help := fmt.Sprintf("See %q.", cmd.CommandPath()+" --help")
	if cmd.Example == "" {
		return advise(err, "%s", help)
	}
	return advise(err, "For example:\n%s\n%s", cmd.Example, help)
}

// parseGroup reads the number of a group that runs services.
func parseGroup(s string) (uint32, error) {
	g, err := grid.ParseGroup(s)
	if err != nil || g >= grid.MaxGroups {
		return 0, fmt.Errorf("%q is not a group's number: \"meridian status\" lists them", s)
	}
	return uint32(g), nil
}

func parseMoves(args []string) ([]uint64, error) {
	ids := make([]uint64, len(args))
	for i, a := range args {
		var err error
		if ids[i], err = strconv.ParseUint(a, 10, 64); err != nil || ids[i] == 0 {
			return nil, fmt.Errorf("%q is not a move's number: \"meridian moves\" lists them", a)
		}
	}
	return ids, nil
}

// A decimal is a flag's whole number. Package pflag alone would read 010 as 8.
type decimal struct{ pflag.Value }

func (d decimal) Set(s string) error {
	n, ok := new(big.Int).SetString(s, 10)
	if !ok {
		return errors.New("give a whole number, in decimal")
	}
	return d.Value.Set(n.String())
}

// A fraction is a flag's number that need not be whole.
type fraction struct{ pflag.Value }

func (f fraction) Set(s string) error {
	if f.Value.Set(s) != nil {
		return errors.New("give a plain number, such as 0.5")
	}
	return nil
}

// readDecimals makes a decimal or a fraction of every number among the flags of a command, and of those under it.
func readDecimals(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if strings.TrimRight(strings.TrimPrefix(f.Value.Type(), "u"), "0123456789") == "int" {
			f.Value = decimal{f.Value}
		} else if f.Value.Type() == "float64" {
			f.Value = fraction{f.Value}
		}
	})
	for _, sub := range cmd.Commands() {
		readDecimals(sub)
	}
}

// A groupFlag tells group 0 from no group.
type groupFlag struct{ number *uint32 }

func (f *groupFlag) add(cmd *cobra.Command, name, usage string) {
	cmd.Flags().Var(f, name, usage)
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(name, completeGroups))
}

func (f *groupFlag) Type() string { return "group" }

func (f *groupFlag) String() string {
	if f.number == nil {
		return ""
	}
	return fmt.Sprint(*f.number)
}

func (f *groupFlag) Set(s string) error {
	n, err := parseGroup(s)
	f.number = &n
	return err
}

// A sizeFlag is a number of bytes, or of bytes a second, such as 64MiB.
type sizeFlag int64

func (f *sizeFlag) Type() string   { return "size" }
func (f *sizeFlag) String() string { return strconv.FormatInt(int64(*f), 10) }

func (f *sizeFlag) Set(s string) error {
	n, err := humanize.ParseBytes(strings.TrimSuffix(s, "/s"))
	if err != nil || n > math.MaxInt64 || strings.Contains(s, ",") { // ParseBytes would read 1,5 as 15
		return errors.New("give a size such as 512KiB, 64MiB or 1.5GiB")
	}
	*f = sizeFlag(n)
	return nil
}
