package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"meridian/internal/node/provision"
)

// hostFlags take hosts from the command line, a file, or both.
type hostFlags struct {
	listed []string
	file   string
}

func (h *hostFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&h.listed, "hosts", nil, "hosts for the replicas, separated by commas; they are dealt in turn")
	cmd.Flags().StringVar(&h.file, "hosts-file", "", "a file of such hosts, one a line")
}

// read returns each host once, or a repeat would be dealt two replicas of a group while another host had none.
func (h *hostFlags) read(cmd *cobra.Command) ([]string, error) {
	hosts, err := parseHosts("--hosts", h.listed)
	if err != nil {
		return nil, err
	}
	if h.file != "" {
		more, err := provision.ReadHosts(h.file)
		if err != nil {
			return nil, err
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

func parseHosts(flag string, typed []string) (hosts []string, err error) {
	for _, text := range typed {
		if text == "" {
			continue
		}
		host, err := provision.ParseHost(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}
