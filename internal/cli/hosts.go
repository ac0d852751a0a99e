package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"meridian/internal/node/provision"
)

// hostFlags take hosts from the command line, a file, or both.
type hostFlags struct {
	listed   []string
	file     string
	zoneLoss bool
}

func (h *hostFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&h.listed, "hosts", nil, `hosts for the replicas, separated by commas: each is HOST, or "HOST zone=NAME"`)
	cmd.Flags().StringVar(&h.file, "hosts-file", "", "a file of such hosts, one a line")
	addZoneLossFlag(cmd, &h.zoneLoss)
}

// provision.Zoning says why this is off.
func addZoneLossFlag(cmd *cobra.Command, allowed *bool) {
	cmd.Flags().BoolVar(allowed, "allow-zone-loss", false, "go on, though the loss of one zone would stop a group")
}

func adviseOnZones(err error) error {
	if errors.Is(err, provision.ErrZoneLoss) {
		return advise(err, "Use hosts of at least three zones, or give --allow-zone-loss.")
	}
	return err
}

// read records the hosts' zones. It returns each host once, or a repeat would be dealt two replicas of a group while another host had none.
func (h *hostFlags) read(cmd *cobra.Command, zoning *provision.Zoning) ([]string, error) {
	zoning.AllowZoneLoss = h.zoneLoss
	hosts, err := parseHosts("--hosts", h.listed, zoning)
	if err != nil {
		return nil, err
	}
	if h.file != "" {
		text, err := os.ReadFile(h.file)
		if err != nil {
			return nil, err
		}
		more, err := zoning.AddHosts(string(text))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", h.file, err)
		}
		hosts = append(hosts, more...)
	}
	if len(hosts) == 0 {
		return nil, errors.New("name the machines with --hosts or --hosts-file")
	}
	hosts, repeats := provision.Distinct(hosts)
	if len(repeats) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "A host that is listed twice counts once: %s.\n", strings.Join(repeats, ", "))
	}
	return hosts, nil
}

func parseHosts(flag string, typed []string, zoning *provision.Zoning) ([]string, error) {
	hosts, err := zoning.AddHosts(strings.Join(typed, "\n"))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, cmp.Or(errors.Unwrap(err), err)) // without its line
	}
	return hosts, nil
}

// addHostFlag takes one new machine, and its zone.
func addHostFlag(cmd *cobra.Command, host *string, zoning *provision.Zoning, note string) {
	cmd.Flags().Func("host", "the new machine's `name`, or \"NAME zone=ZONE\" "+note, func(text string) error {
		hosts, err := zoning.AddHosts(text)
		if len(hosts) != 1 {
			return cmp.Or(errors.Unwrap(err), errors.New("name one host"))
		}
		*host = hosts[0]
		return nil
	})
}
