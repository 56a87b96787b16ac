package launcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/loopback"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// DescriptionFileName is the file in the data directory that describes a ready cluster.
	DescriptionFileName = "cluster.json"

	startTimeout = 2 * time.Minute
)

// Cluster is a running local cluster.
type Cluster struct {
	APIURL     string `json:"api_url"` // of the first gateway
	AdminToken string `json:"admin_token"`
	CAFile     string `json:"ca_file"`
	CellName   string `json:"cell,omitempty"`
	DataDir    string `json:"data_dir"`
	// Cells are the enrolled cells that run beside this cluster. Each has its own description.
	Cells []*Cluster `json:"cells,omitempty"`
	Nodes []*Node    `json:"-"`
	// API is an admin client that fails over between the gateways.
	API *apiclient.Client `json:"-"`

	options   Options
	stored    *state
	addresses loopback.Reservations
	rpcClient *rpc.Client
	lockFile  *os.File
}

// Start starts every node and returns when all are ready. Nodes that die are not restarted.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	var err error
	if options.DataDir, err = filepath.Abs(options.DataDir); err != nil {
		return nil, err
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	options.DiskQuota = cmp.Or(options.DiskQuota, defaultDiskQuota)
	c := &Cluster{
		options: options, CellName: options.CellName, DataDir: options.DataDir, CAFile: filepath.Join(options.DataDir, "ca.pem"),
	}
	if c.lockFile, err = node.LockDirectory(options.DataDir); err != nil {
		return nil, err
	}
	if err := c.prepare(); err != nil {
		c.addresses.Release()
		_ = c.lockFile.Close()
		return nil, err
	}
	if err := c.startNodes(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// GetNode returns the named node, or nil.
func (c *Cluster) GetNode(name string) *Node {
	if index := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == name }); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// ListNodes returns the nodes that have one of the roles.
func (c *Cluster) ListNodes(roles ...cluster.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !slices.Contains(roles, n.Role) })
}

// EnrollCell makes this cluster the hub of cell, also if that was created again.
func (c *Cluster) EnrollCell(ctx context.Context, cell *Cluster) error {
	token, err := cell.API.CreateCellToken(ctx)
	if err == nil {
		_, err = c.API.AddCell(ctx, token.Name, api.CellEnrollment{Token: token.Token, Replace: true})
	}
	if err != nil {
		return fmt.Errorf("enroll cell %s: %w", cell.CellName, err)
	}
	return nil
}

// InjectFault is node.InjectFault for the named node. It needs Options.EnableFaultInjection.
func (c *Cluster) InjectFault(ctx context.Context, name, fault string, parameters any) error {
	target := c.GetNode(name)
	if target == nil {
		return fmt.Errorf("the cluster has no node %q", name)
	}
	return node.InjectFault(ctx, c.rpcClient, target.Address, fault, parameters)
}

// ReserveAddress returns a free loopback address that stays the same between runs where possible.
func (c *Cluster) ReserveAddress(purpose string) (string, error) {
	address, err := c.allocateAddress(purpose)
	if err != nil {
		return "", err
	}
	return address, writePrivateJSON(filepath.Join(c.options.DataDir, stateFileName), c.stored)
}

// allocateAddress reserves the address that key had in the last run while that is free, and otherwise a new one.
func (c *Cluster) allocateAddress(key string) (string, error) {
	address, err := c.addresses.Reserve(c.stored.Addresses[key])
	c.stored.Addresses[key] = address
	return address, err
}

// Stop stops the nodes in an order that lets capture nodes save what they hold.
func (c *Cluster) Stop() {
	c.API.Close()
	c.rpcClient.Close()
	for _, roles := range [][]cluster.Role{
		{cluster.RoleCapture},
		{cluster.RoleGateway, cluster.RoleDetect, cluster.RoleRecord},
		{cluster.RoleControl},
	} {
		var group sync.WaitGroup
		for _, member := range c.ListNodes(roles...) {
			if member.isHost {
				group.Go(member.stopHost)
			} else {
				group.Go(member.stop)
			}
		}
		group.Wait()
	}
	c.addresses.Release()
	_ = c.lockFile.Close()
}

func (c *Cluster) prepare() error {
	if err := os.Remove(filepath.Join(c.options.DataDir, DescriptionFileName)); err != nil &&
		!errors.Is(err, fs.ErrNotExist) {
		return err
	}
	stored, err := loadState(c.options.DataDir, c.options.CellName)
	if err != nil {
		return err
	}
	if err := stored.setNodes(c.options.Nodes); err != nil {
		return err
	}
	c.stored, c.AdminToken = stored, stored.AdminToken
	if err := c.planNodes(stored); err != nil {
		return err
	}
	if err := writePrivateJSON(filepath.Join(c.options.DataDir, stateFileName), stored); err != nil {
		return err
	}
	return c.createClients(stored.Authority)
}

func (c *Cluster) createClients(authority *pki.Authority) error {
	credentials, err := authority.IssueCredentials("launcher", cluster.RoleControl)
	if err != nil {
		return err
	}
	tlsConfig, err := credentials.NewTLSConfig()
	if err != nil {
		return err
	}
	c.rpcClient = rpc.NewClient(tlsConfig, nil)
	options := apiclient.Options{Token: c.AdminToken, CAFile: c.CAFile}
	for _, gateway := range c.ListNodes(cluster.RoleGateway) {
		options.URLs = append(options.URLs, gateway.APIURL)
	}
	c.API, err = apiclient.New(options)
	return err
}

func (c *Cluster) startNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var stops sync.WaitGroup
	for _, member := range c.Nodes {
		stops.Go(member.stop) // a process from an earlier run of this cluster
	}
	stops.Wait()
	group, ctx := errgroup.WithContext(ctx)
	for _, member := range c.Nodes {
		group.Go(func() error {
			if err := member.Start(); err != nil {
				return err
			}
			return member.WaitUntilReady(ctx)
		})
	}
	group.Go(func() error { return c.waitForMembership(ctx) })
	return group.Wait()
}

// waitForMembership waits until control has a leader that sees every node alive.
func (c *Cluster) waitForMembership(ctx context.Context) error {
	for {
		status, err := c.API.GetStatus(ctx)
		aliveCount := 0
		for _, member := range status.Nodes {
			if member.Alive {
				aliveCount++
			}
		}
		if status.ControlLeader != "" && aliveCount >= len(c.Nodes) {
			return nil
		}
		time.Sleep(pollInterval)
		if ctx.Err() != nil {
			return fmt.Errorf("control sees %d of %d nodes: %w", aliveCount, len(c.Nodes), errors.Join(ctx.Err(), err))
		}
	}
}

// WriteDescription writes DescriptionFileName with mode 0600.
func (c *Cluster) WriteDescription() error {
	type describedNode struct {
		*Node
		PID int `json:"pid"`
	}
	description := struct {
		*Cluster
		Nodes []describedNode `json:"nodes"`
	}{Cluster: c}
	for _, member := range c.Nodes {
		description.Nodes = append(description.Nodes, describedNode{member, member.PID()})
	}
	return writePrivateJSON(filepath.Join(c.options.DataDir, DescriptionFileName), description)
}
