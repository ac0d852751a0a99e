package cli

import (
	"github.com/spf13/cobra"

	"meridian/internal/sandbox/guestbuild"
)

func newCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "new FOLDER",
		Short: "Make a new service in Go, with a test",
		Long: `New makes a Go module with a small service, its test, and a copy of the SDK in third_party/.
To get a later SDK, replace that folder with the one that a later "meridian new" makes.`,
		Example: "  meridian new greeter\n  go test -C greeter\n  meridian deploy ./greeter --address greeter",
		Args:    arguments("FOLDER"),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := guestbuild.New(args[0]); err != nil {
				return err
			}
			return report(cmd, map[string]string{"folder": args[0]},
				"%s has a new service. In that folder, run \"go test\", and then \"meridian deploy . --address greeter\".", printable(args[0]))
		},
	}
}
