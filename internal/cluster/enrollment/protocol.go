package enrollment

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
)

const (
	joinPath       = "/join/v1"
	maxMessageSize = 1 << 20
	maxHostCount   = 16
	requestTimeout = 30 * time.Second
)

// AllRoles lists the roles in the order in which a machine starts them.
var AllRoles = []cluster.Role{
	cluster.RoleControl, cluster.RoleRecord, cluster.RoleDetect, cluster.RoleCapture, cluster.RoleGateway,
}

var (
	machinePattern  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,54}$`)
	hostnamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)
)

// Machine describes the machine that asks for credentials.
type Machine struct {
	Name  string         `json:"name"`
	Roles []cluster.Role `json:"roles"`
	// Hosts are the DNS names and IP addresses for the certificates. The first is the advertised one.
	Hosts []string `json:"hosts"`
	// Replace allows the names of nodes that are registered at another address and are down.
	Replace bool `json:"replace"`
}

// Membership is what a machine needs to run its nodes.
type Membership struct {
	Credentials map[cluster.Role]*pki.Credentials `json:"credentials"`
	// ControlAddresses are the RPC addresses of the control nodes.
	ControlAddresses []string      `json:"control_addresses"`
	Retention        time.Duration `json:"retention_ns"`
	// ReplacedNodes are the names whose earlier certificates this join has revoked.
	ReplacedNodes []string `json:"replaced_nodes,omitempty"`
}

// GetNodeName returns the name of a machine's node of one role.
func GetNodeName(machine string, role cluster.Role) string { return machine + "-" + string(role) }

// Validate names the flag of the first invalid field.
func (m Machine) Validate() error {
	if !machinePattern.MatchString(m.Name) {
		return fmt.Errorf("--machine %.100q is invalid: use 1 to 55 letters, digits, dots, hyphens and underscores", m.Name)
	}
	if len(m.Roles) == 0 || len(m.Roles) > len(AllRoles) || slices.ContainsFunc(m.Roles, func(role cluster.Role) bool {
		return !slices.Contains(AllRoles, role)
	}) {
		return fmt.Errorf("--roles %.20q is invalid: choose from %v", m.Roles, AllRoles)
	}
	if len(m.Hosts) == 0 || len(m.Hosts) > maxHostCount {
		return fmt.Errorf("--address and --api-host give %d hosts: give 1 to %d", len(m.Hosts), maxHostCount)
	}
	for _, host := range m.Hosts {
		if address := net.ParseIP(host); address.IsUnspecified() || address == nil && !hostnamePattern.MatchString(host) {
			return fmt.Errorf(
				"--address or --api-host %.300q is invalid: use a DNS name or an IP address of this machine, without a port", host)
		}
	}
	return nil
}

// IssueCredentials returns the credentials of each of the machine's nodes, in the credential version of its role.
func (m Machine) IssueCredentials(authority *pki.Authority,
	credentialVersions map[cluster.Role]pki.CredentialVersion) (map[cluster.Role]*pki.Credentials, error) {
	issued := map[cluster.Role]*pki.Credentials{}
	for _, role := range m.Roles {
		credentials, err := authority.IssueCredentialsWithVersion(credentialVersions[role], GetNodeName(m.Name, role), role,
			m.Hosts...)
		if err != nil {
			return nil, err
		}
		issued[role] = credentials
	}
	return issued, nil
}
