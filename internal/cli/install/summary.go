package install

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// summary is the result of installing a machine.
type summary struct {
	Machine    string          `json:"machine"`
	Nodes      []installedNode `json:"nodes"`
	APIURL     string          `json:"api_url,omitempty"`
	CAFile     string          `json:"ca_file"`
	AdminToken string          `json:"admin_token,omitempty"`
	CellToken  string          `json:"cell_token,omitempty"`
	issuedToken

	adminTokenPath string
}

type installedNode struct {
	Name       string       `json:"name"`
	Role       cluster.Role `json:"role"`
	Address    string       `json:"address"`
	MetricsURL string       `json:"metrics_url"`
	ConfigFile string       `json:"config_file"`
	PID        int          `json:"pid,omitempty"`
}

func (o *MachineOptions) buildSummary() (summary, error) {
	result := summary{Machine: o.Machine, CAFile: o.getPath(caFileName)}
	for _, role := range o.listRoles() {
		config, err := loadNodeConfig(o.getConfigPath(role))
		if err != nil {
			return result, err
		}
		result.Nodes = append(result.Nodes, installedNode{
			Name: config.getValue("name"), Role: role, Address: config.getValue("advertise"), PID: config.findProcess(),
			MetricsURL: "http://" + config.getReachableAddress("metrics-listen"), ConfigFile: o.getConfigPath(role),
		})
		if role == cluster.RoleGateway {
			result.APIURL = config.getAPIURL()
		}
	}
	return result, nil
}

func (s summary) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NODE\tRUNNING\tADDRESS\tMETRICS\tCONFIGURATION")
	for _, node := range s.Nodes {
		_, _ = fmt.Fprintf(table, "%s\t%t\t%s\t%s/metrics\t%s\n", node.Name, node.PID != 0, node.Address, node.MetricsURL,
			node.ConfigFile)
	}
	_ = table.Flush() // a strings.Builder never fails
	if s.APIURL != "" {
		fmt.Fprintf(&text, "\nThe console is at %s. For the command line:\n  export FAIRCAM_URL=%[1]s FAIRCAM_CA_FILE=%q\n",
			s.APIURL, s.CAFile)
	}
	if s.AdminToken != "" {
		fmt.Fprintf(&text, "\nThe admin token, which is also in %s:\n  export FAIRCAM_TOKEN=%s\n", s.adminTokenPath,
			s.AdminToken)
	}
	if s.CellToken != "" {
		fmt.Fprintf(&text, "\nEnroll this cell at its hub within 7 days:\n  faircam cell add %s\n", s.CellToken)
	}
	if s.JoinToken != "" {
		fmt.Fprintf(&text,
			"\nOn each other machine, with its roles, until %s:\n  faircam join --roles capture,record,detect %s\n",
			s.ExpiresAt.Format(time.RFC3339), s.JoinToken)
	}
	return text.String()
}

func printResult(result fmt.Stringer, asJSON bool) error {
	if !asJSON {
		_, err := fmt.Print(result)
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}
